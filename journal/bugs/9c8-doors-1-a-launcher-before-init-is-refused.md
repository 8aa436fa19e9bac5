# A launcher that starts before `init` is refused

Ids: 9c8-doors-1. Found by the independent test of the fix of 9c8-K42, which had caused it.

**How it showed.** A file began its second run. A launcher that was waiting for `spareline init` exited with status 2 as soon as the run began.

**Cause.** The launcher read `FILE.id` once, at its start, when that still named the first run.

**Fix.** If its ID is refused, the launcher reads the record again, for up to 10 s. `init` writes it only after the run has begun.

**Test.** `a_launcher_may_start_before_its_file_begins_another_run`.

**Cost.** A launcher whose file names another run by its ID is refused 10 s later.
