# A cut-off group outlasts a late one

Ids: stalls2-d5, of which a part is still open.

**How it showed.** In the simulator, one of two groups was cut off from all other hosts while the other was late. The late one was evicted. The first then trained alone, and no group could join it until the cut healed.

**Cause.** Both clocks start when the first group has its gradient, and the late group's deadline passed just before [the link counted as broken](the-cut-off-group-is-kept.md). That was so however early in the step the cut came.
From the next commit on, the only copy of the state is behind the cut.

**Fix.** A group that is late in its pass or update is waited for while the only other one gets no answer from it or from any spare that it pings. The link is then judged first, and the group that is cut off goes. The wait has the same bound as that for a machine that is known to be slow.

**Tests.** `a_group_that_is_seen_to_be_cut_off_is_not_left_alone_because_the_other_is_late`, which failed before.

**Cost.** With both faults, the step waits for the late group, or for a spare to fetch its state.

**Why the rest is open.** A ping needs about half a second to show a cut. One that comes later is not seen before the eviction, and any further check only moves that moment. A cut that comes a few seconds after the eviction has the same outcome.
Once a lone group has committed a step, that step's state and sum may exist only behind the cut. Unless it reaches a store, others could go on only by giving up the one live state and computing its steps again, and with noisy kernels that would lose commits.
The lone group could instead commit nothing until another host has the step, but that is `min_groups = 2`. So the run trains on with one group until the network is repaired.
`a_group_that_is_cut_off_does_not_train_alone_because_the_other_was_late`, whose cut comes 0.3 s before the eviction, is still expected to fail.

**Attack.** Its author tried, in the simulator, either group late, for 4 s, 20 s or for good, with cuts that close connections or do not, and with the trainer's own exchange. Both groups were back if the cut came up to 1.2 s into a step whose deadline was at 1.8 s, and in none of those at 1.5 s.
By reading, a spare that is cut off delays no eviction, because the late group still answers.
A second reader found that the rest was said to have no safe fix, which is not so if the lone group reaches the store. [A stop now moves its state there](a-cut-off-group-cannot-be-saved.md), and the status names the host.
The run does not do that unattended, because it would have to give up its only live state on the word of pings. The hosts that try to join are still replaced in turn, and so blamed: a cut may spare some of them, and only a try shows it.
That costs them their rank among the spares and lengthens their limits, and none is ever dismissed for it. With groups of one host or two, and with the leader killed at the cut, the first fix held in all 12 cases. By reading, its wait holds a step for at most 10 s beyond the other group's pass.

**The default.** A run of three or more groups now has `min_groups = 2` unless it is given another value. It pauses where it would have trained with one group, which takes two groups out at once. With two groups that default would make every fault a pause, so they keep 1. So does a run that had shrunk to two groups when its coordinators started, as after an upgrade.
