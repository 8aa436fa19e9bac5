# A lone group's wrong outlier commits while another group catches up

**Found by** the independent test of the fix of seed 7103325, in the simulator.

**How it showed.** One of two groups was cut off for the second time. Its links healed, and it began to fetch the state. The other group then computed wrongly, and its outlier committed without the wait.

**Cause.** A host that was blamed for its links, and had failed twice lately, did not count as returning. But that blame lasts until its group trains again.

**Fix.** Its latest failure must be in the outlier's own step. The step's retry includes every group that is able, so one with a dead NIC fails there, and still is not waited for.

**Test.** `a_lone_groups_outlier_waits_for_a_group_that_catches_up_after_its_second_cut`.

**Cost.** A group that has been cut off since an earlier step is waited for, up to 50 s, as it was after its first cut.
