# A disk that is behind is left with a stripe

Ids: stalls2-d3.

**How it showed.** In the simulator, two groups of two had passes of 1 s and disks that take 2 s to sync. When one host died, the next step committed without a sum, so a blackout could have lost it.

**Cause.** A host that also keeps a copy has twice the syncs, and falls behind. It then skips its stripe, because the other host of the pair has it. It did so even when that host had gone.

**Fix.** Hosts are paired anew only in a new generation. In its first round, a disk that is behind takes one more file, and the commit waits for it unless the other host has the stripe.

**Tests.** `a_disk_that_has_fallen_behind_stores_the_sum_if_the_other_host_of_its_stripe_dies`. Its four cases committed without a sum before.

**Cost.** That step waits until the disk has caught up, which on very slow disks can take over 30 s. The host holds one more sum meanwhile. A disk that hangs can get one more wait.

**Attack.** Only by its author, with random crashes, pauses, resets and holds on disks that take 2 to 16 s. A disk that is behind still skips its stripe when the other one fills up.
