# A last sum takes too long to fetch

Ids: stalls2-d6, and stalls-e3, which is open.

**How it showed.** In the simulator, four groups had [links of 80 kbit/s](healthy-hosts-are-evicted-on-narrow-links.md). Each return of a group ended after 30 s, and a healthy host was blamed as late. The others trained on.
Of two groups, one never even caught up.

**Cause.** A group that has rejoined must fetch the previous step's sum, which took over 100 s. A step waited only `catch_up_s` beyond its margin for that, and a lone group only `late_max_s` for a standby, whatever the link.

**Fix.** A wait that lasts for as long as bytes arrive would let one slow host stall all groups for hours. So both waits follow what the steps of several groups have taken, each of which moves at least one sum over every link.
The leader allows a usual step, and its part beyond the pass once more, because the others' gradients share the link. A lone group allows three times that part, because the standby also fetches its state. Both waits still end early if no data comes.

**Tests.** `a_healthy_group_returns_over_a_link_of_80_kbit`, which was the expected failure, and now also has two groups.

**Cost.** On such links the step of a return takes about twice as long as usual, and a lone group's steps take three times as long as those of two groups until the other is back.
Whatever a usual step spends beyond its pass counts as the link's, also a slow update or disk. If that is over about 10 s, a returning host whose own link is bad can delay a step by over 30 s.

**Still open.** A lone group whose processes have never seen a step of several groups knows nothing of the links, and still waits only `late_max_s`. So it does if NCCL is fast and the hosts' own connections are not (stalls-e3).
There a slow link of the standby's own looks the same, and a longer wait would make a step over 30 s late, so the operator must choose by raising `late_max_s`. `a_group_joins_one_that_has_always_been_alone_on_a_narrow_link` is expected to fail.

**Attack.** Only by its author, in the simulator. Two, three, four and eight groups of one host, and two and three of two, returned at 80 and 200 kbit/s, and no healthy host was blamed.
The first form of the fix left out the lone group. The second let it wait for one usual step, which was too short beside the chunks of the state.
