# A rewind let hosts leave with its target

Ids: known-24.

**How it showed.** Hosts that had been forced out stayed for the run's state. A rewind was verified against their disks and confirmed. They then left, and the run replayed from step 0.

**Cause.** Only a state in memory kept a host that must go, and a rewind discards that state.

**Fix.** While a checkpoint is being loaded, it is the run's state. No host is dismissed with a shard of it that no staying host has, even after `--force` or a SIGTERM, and even if the store has it.

**Tests.** `a_rewind_reaches_its_target_on_the_disks_of_hosts_that_are_forced_out` was an expected failure. The simulator no longer skips its last rewind if a host was forced out.

**Cost.** A forced drain waits during a load, until the shards are copied or the load ends.

**Attack.** The leader lost its power up to half a second after the rewind was given, on 120 seeds with one rank and with two. Once the dismissed hosts had been replaced, every run trained on without a replay.
