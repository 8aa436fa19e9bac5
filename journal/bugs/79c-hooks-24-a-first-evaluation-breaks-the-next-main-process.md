# An evaluation before training breaks the next main process

Id: 79c-hooks-24. Found by the independent test of the trainers' hooks.

**How it showed.** With `eval_on_start` and one kill, a log that `on_log` opens at its first call ended at the kill. A callback with `defaultdict`s inside a dict raised `KeyError`, and the job ended with status 1.

**Cause.** The other processes take over what those hooks have set in the main one. That included rank zero's flag for "the log is open", and plain dicts in place of the inner `defaultdict`s.

**Fix.** If the hooks ask for the rank and raise a flag, each process calls them itself. Otherwise it fills its own containers, at every depth.

**Left.** A mark that is no flag, such as a log's id, is still passed on.

**Test.** `test_on_log_works_after_anothers_first_evaluation`.

**Cost.** None.
