# A healthy rank starts over for want of a record

Ids: known-43.

**How it showed.** In `test_gpu_groups.py` a healthy rank once started over, because its mate's replacement found no record of the set-up. Commit a5c50681 made the test look away.

**Cause.** A new process got its mates' records only after a rendezvous had succeeded. In `a_hanging_connect`, rank 0 of two is killed, and rank 1 then keeps the group from meeting and is replaced.
So the only copy of its record had gone with the first rank 0. We do not have the logs of the first failure, but this is the only case of that test that waits between its two looks.

**Fix.** A rank gives its record to a new holder over TCP, as soon as that has chosen its set-up and if it is the same. A process with another group's set-up thus hands out nothing.

**Tests.** `test_a_new_rank_keeps_its_mates_record_before_the_group_has_met_again`, which failed without the fix. `replacing_first` looks twice again.

**Cost.** Until its group has met, a rank polls the stores of its two holders.

**Attack.** Two second readers have read it, and ran nothing new. The early copy is sealed like the later one. The two may be written at once, but they have the same bytes and their header comes last.
A record leaves only once its set-up is complete. An early copy that fails is not tried again, which leaves the later one, as before.
