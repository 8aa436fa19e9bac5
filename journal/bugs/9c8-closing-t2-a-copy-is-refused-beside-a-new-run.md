# A copy with its own store is refused beside a new run

Id: 9c8-closing-t2. The independent test of the operator's tools found it. [An earlier fix](9c8-runbook-10-a-copy-shares-a-moved-store.md) had caused it.

**How it showed.** After `cp -a run archive`, and a new run in `run`, the archive could not be resumed.

**Cause.** The new run passed for the original. Its store lacks the old run, so that store seemed to have been moved.

**Fix.** A store that lies inside the copy, where the original had its own, and is no link, is the copy's.

**Test.** `a_copy_with_its_store_inside_needs_nothing_of_its_original`.

**Cost, and what stays.** Whoever moves the original's store to that very place gives it to the copy.

**What its independent test found** (9c8-closing-w1). At first any folder around both counted. A backup then got a moved store that lay beside it as it had beside the original, and deleted the original's pin. That folder must now have `run.toml`.
