# A slow first copy is aborted for ever

Ids: 9c8-sums-5. Found by the independent test of [the fix of 9c8-K2](9c8-K2-steps-commit-without-a-sum.md), which had caused it.

**How it showed.** A lone noisy worker's disk filled, and its gradient took 12 s to reach the spare. No step committed again.

**Cause.** A keeper reported nothing until it had synced its copy. The leader redid the round after 8 s at most, which removed the file. Any copy that took over 1 s also asked for a save.

**Fix.** A keeper reports `Writing` when a first copy begins, and every 500 ms while blocks arrive. A step that needs its sum waits until the keeper has made no progress for 20 s.
Then that disk counts as failed, and the step's next wait is twice as long, up to 300 s, in case the sync is only slow.

Blocks of an aborted round count as progress too. They stay on the link ahead of the next round's offer, so after one redo every offer could otherwise arrive too late.

**Not built.** The leader could treat these reports like those of a lane's own disks. But it would then take a busy keeper for a failed one and name another, and runs with exact kernels would wait too.

**Tests.** `testing/sim/tests/first_copies.rs`.

**Cost.** A keeper whose disk hangs holds up a noisy step for 20 s, where it was 1 s. In return it is passed over in later steps.
