# Passes that leave no room in the 30 s

Ids: 9c8-K60, 9c8-K62 and 9c8-K68, which are open. Found by the simulator and by a reading of the guarantees. These bounds come from reasoning, and no fix was built. A pass takes P.

| Case | Least delay | Why |
|---|---|---|
| An outlier or a spike that the step cannot go without | P | It shows only when the pass is over, and must not commit before another machine has computed it. |
| The same for the only older group in a trial | 2 P | The new group must show a sound gradient of its own, and then check. An idle spare could do one of these beside the other, but has no state. |
| A constant global batch, with k of n groups left | (⌈n/k⌉ − 1) P and a seek | A group can die at the end of its pass, and its whole batch must then be computed by another. To split it would change the sum's rounding. Only computing every batch twice avoids the wait. |
| A drain among n groups | One batch, or n | The new process must be compared once. A trial costs its own group's batch, which a later step trains, and a second pass costs every group's. Only a replacement that computes before it has its slot costs nothing, and a rank cannot do that without its group. |

So the first and third cannot keep the 30 s with passes of over 30 s, and today's second not with passes of over 15 s.

**A wait that is not a pass.** A lone group's outlier waits up to 50 s for another machine, [if one may come](9c8-seed-7103325-an-outlier-waits-for-nobody.md).

**Tests.** `an_outlier_of_the_only_older_group_costs_a_trial_under_30_s` is expected to fail.
