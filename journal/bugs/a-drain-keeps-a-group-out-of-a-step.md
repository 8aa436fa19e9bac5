# A drain keeps a group out of a step

Ids: reader-e4, which is open.

**How it showed.** At commit 6f8232d9, `--long-steps --seed 63047588` broke the simulator's rule that a drain costs no step and no group. It was then staged with two to four groups, a sum of about 1 MB and links of 80 kbit/s to 1 Mbit/s.
In all five runs, the replacement's first step committed without its group, which was back in the next.

**Cause.** The replacement must fetch its last sum, which makes that step late. A late step goes on without the new processes that it has no time to check, and does not ask why they are new.
Since [trials](a-return-is-a-pass-late.md) came, the link need not be narrow: with steps of 10 s or more the replacement's first step is a trial, which adds nothing to the sum. That is also what the test now meets.
With passes of 12 s and a fast link, one step lacked the group. With passes of 2 s, on a fast link or at 3.2 Mbit/s, none did.

**Fix.** None has been tried. To check the process anyway would add a pass and an exchange to a step that is late already, and to commit its gradient unchecked is not safe.
A fix would have the replacement compute a batch beside the run before it takes the slot, which no host can do yet.

**Tests.** `a_drain_on_a_narrow_link_keeps_no_group_out_of_a_step` is expected to fail.
