# A disk that is behind is left with a stripe

Ids: stalls2-d3.

**How it showed.** In the simulator, two groups of two had passes of 1 s and disks that take 2 s to sync. When one host died, the next step committed without a sum, so a blackout could have lost it.

**Cause.** A host that also keeps a copy has twice the syncs, and falls behind. It then skips its stripe, because the other host of the pair has it. It did so even when that host had gone.

**Fix.** Hosts are paired anew only in a new generation. In its first round, a disk that is behind takes one more file, and the commit waits for it unless the other host has the stripe.

**Tests.** `a_disk_that_has_fallen_behind_stores_the_sum_if_the_other_host_of_its_stripe_dies`. Its four cases committed without a sum before.

**Cost.** That step waits until the disk has caught up, which on very slow disks can take over 30 s. The host holds one more sum meanwhile. A disk that has just begun to hang can get one more wait.

**Attack.** By its author, with random crashes, pauses, resets and holds on disks that take 2 to 16 s. A disk that is behind still skips its stripe when the other one fills up.

A second reader crashed a host in 288 runs with disks of 2, 6 and 14 s, and in half of them the leader too. None wedged or committed without a sum, and 29 did commit so with the extra file and the new wait of stalls2-d2 taken out. The longest step took 73 s, against 69 s.
With disks that hang, nine kinds of fault in three shapes wedged nothing, but showed [two regressions](a-hung-disk-gets-the-sum-of-every-retry.md), since mended: memory grew with each retry, and a return waited twice.
