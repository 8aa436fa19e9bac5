# A stop lets a rewind to a damaged checkpoint through

Ids: 9c8-ledger-2. Found by the independent test of the core.

**How it showed.** The run was stopped or pre-empted while its workers downloaded a rewind's target. `rewind` exited 0 although that was damaged, and all sound checkpoints were abandoned.

**Cause.** The command reads the target only if it finds no live host. The leader took every rewind of an ended run for one that its command had read.

**Fix.** The command names the place in the log at which it decided. The leader refuses it if the run has ended since.

**Test.** `a_rewind_that_counted_on_the_hosts_is_refused_once_the_run_has_ended`.

**Cost.** None.
