# `new_group` hangs after a replacement

Ids: gradients-5.

**How it showed.** Each evaluation made a process group. After one rank was killed, the whole run stood still at the next evaluation.

**Cause.** A group's name was the count of the earlier ones in its process, and the replacement had missed some. A new group also waited
for all older ones to connect, including those that only the survivors had.

**Fix.** Groups that are made after set-up are counted anew at each rendezvous (`parallel/late_groups.py`). One that a survivor has kept gets its number at its next use,
and connects apart from the others. If the ranks differ in age, each function of the script counts its own groups.

**Tests.** `test_groups_that_the_loop_makes_work_after_a_rank_is_replaced` in `python/tests/test_mesh.py` has groups that are destroyed, leaked and kept.

**Cost.** After a replacement, the ranks must make a group of the loop in a function of the same name.
