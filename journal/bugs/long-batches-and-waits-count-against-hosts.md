# Long batches and waits count against hosts

Of 99,880 seeds of the simulator from 2000000 on, eight blamed a sound host, and in one a drain cost a batch. 2005219, 2045056, 2066787 and 2094578 pass with
[the fix of a drain](a-drained-host-takes-the-last-sum-along.md). The other five are open. None of them loses a step or a sample.

| Seeds | What happens | What a fix needs |
|---|---|---|
| 2020989, 2066427 | Under a constant global batch, a stand-in computes a late batch, and that step is then sampled. A host reports only its latest pass, which is now the check. So the long batch seems to have taken 4.5 s instead of about 7, or 0.75 s instead of 1.3, and its first host gets one failure. | The time of each pass, or no such verdict from a step with stand-ins and checks. The latter would never catch a slow host in a run that samples every step. |
| 2041734 | A group that was late with a long batch has its trial on another group's, which is long too. Its hosts count as late twice, and get one failure each. | The verdict must wait for the batch's owner, or be taken back if that is late too. |
| 2096451 | With passes of 0.17 s and an evaluation of 75 ms after every step, some groups report passes that are about 65 ms longer than the median. Two do so five times in a row, and are evicted as stragglers. | Their times probably include the wait for that evaluation. That is not proven. |
| 2078639 | A replacement's first step follows an evaluation of 8 s, with passes of 18 s. A second pass for its check no longer fits into the 30 s, so the step goes on without its group, which keeps its batch. | Nothing in the leader: the 30 s come first. The simulator's rule that a drain costs no group is too strict here. |
