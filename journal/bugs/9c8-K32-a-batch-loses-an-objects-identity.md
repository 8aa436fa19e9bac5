# A batch loses an object's identity

Ids: 9c8-K32. Found by the audit of the known issues.

**How it showed.** `batch.task is SUMMARIZE` was false if that is an instance of a plain class.

**Cause.** The body's private batch had a copy of every object.

**Fix.** An object stays itself if it compares by identity, holds only immutable values, and has a name in its class, that class's module or the script. A sample has no such name.

**Tests.** `test_an_object_that_the_script_has_named_stays_itself`.

**Cost.** Each plain object of a batch is looked for in those three scopes. A stream's batch with a named one is not lent, so its checker reads the epoch.

**What stays.** An object that only a local variable or a container names is still copied.
