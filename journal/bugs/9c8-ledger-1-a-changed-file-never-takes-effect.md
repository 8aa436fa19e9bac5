# A changed file never takes effect

Ids: 9c8-ledger-1. Found by the independent test of the core.

**How it showed.** The file was changed twice during a rolling restart. In the end every coordinator had the second version, but the run kept the first, and deleted checkpoints by it.

**Cause.** A leader amended the spec only if it had started after the last amendment. One with the older file had led for a moment, and so outdated those that were running with the newer one.
By reading, a process that reopened its log after a disk error counted as newly started, and could bring its old file back.

**Fix.** An amendment names the start of the process that made it, and starts are compared with each other. A process keeps its start across disk errors. The log orders starts. Of two with no entry between them, either may amend what the other has set.

**Tests.** `the_newest_file_takes_effect_although_an_older_one_has_led_since_it_was_read`. The disk error has no test.

**Cost.** The entry and the snapshot have a new field. If two coordinators were restarted with different files while the run logged nothing, the file of whichever leads counts, until both have the same.

**Tried.** Wall clocks as a tie-breaker failed seed 640 of the simulator, which demands that no decision depends on them.
