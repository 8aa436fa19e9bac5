# A last sum takes too long to fetch

Ids: stalls2-d6, stalls-e4, and stalls-e3, which [was fixed later](9c8-K50-no-group-joins-a-lone-one.md).

**How it showed.** In the simulator, four groups had [links of 80 kbit/s](healthy-hosts-are-evicted-on-narrow-links.md). Each return of a group ended after 30 s, and a healthy host was blamed as late. The others trained on.
Of two groups, one never even caught up.

**Cause.** A group that has rejoined must fetch the previous step's sum, which took over 100 s. A step waited only `catch_up_s` beyond its margin for that, and a lone group only `late_max_s` for a standby, whatever the link.

**Fix.** A wait that lasts for as long as bytes arrive would let one slow host stall all groups for hours. So both waits follow what the exchanges of several groups have taken, each of which moves at least one sum over every link.
The leader allows a pass and twice the usual exchange after it, because the others' gradients share the link. A lone group allows three times that exchange, because the standby also fetches its state. Both waits still end early if no data comes.

**Tests.** `a_healthy_group_returns_over_a_link_of_80_kbit`, which was the expected failure, and now also has two groups.

**Cost.** On such links the step of a return takes about twice as long as usual, and a lone group's steps take three times as long as those of two groups until the other is back.
If a usual exchange takes over 10 s, a returning host whose own link is bad can delay a step by over 30 s. A new leader that has seen no exchange yet counts all of a step but its pass.
A lone group cannot tell its former exchanges from its waits for a slower group or for that group's disk.

**Left open then.** A lone group whose processes have never seen a step of several groups knows nothing of the links, and still waits only `late_max_s`. So it does if NCCL is fast and the hosts' own connections are not (stalls-e3).
There a slow link of the standby's own looks the same, and a longer wait would make a step over 30 s late, so the operator must choose by raising `late_max_s`. `a_group_joins_one_that_has_always_been_alone_on_a_narrow_link` was expected to fail.

**Attack.** Its author tried it in the simulator. Two, three, four and eight groups of one host, and two and three of two, returned at 80 and 200 kbit/s, and no healthy host was blamed.
The first form of the fix left out the lone group. The second let it wait for one usual step, which was too short beside the chunks of the state.
A second reader found that the fix had caused a new bug (stalls-e4). It took all of a step but its pass for the link's, so with a disk that needs 19 s a returning host with a bad link was waited for for 47 s.
A lone group whose only step with another had compiled for five minutes would have waited for a quarter of an hour in every step. Both now measure the exchange itself, and the exception in the guarantees is only for exchanges of over 10 s.
`a_slow_disk_in_every_step_does_not_lengthen_the_wait_for_a_last_sum` and `a_long_step_with_a_quick_exchange_does_not_lengthen_the_wait_for_a_standby` failed before that. By reading, a returning host that hangs gets no data, and its limit has not changed.
The test of the return has all the assertions of the expected failure. Neither showed that the group's gradient is ever summed, which it is only in the second step after its return, so the test now demands that too.
Two to four groups of one host or two returned at 80 and 200 kbit/s, also under a new leader. A leader that had seen only a lone group at first blamed the returning host again, so that group's last wait for a standby now counts as an exchange
(`a_group_joins_a_lone_one_on_a_narrow_link_if_late_max_is_raised`).
The reader found no rule for stalls-e3. The last sum must cross the link between two commits, so any join makes one step late by that time, and a standby's own bad link would get the same wait.

A third reader only read stalls-e4, and found no flaw beyond the costs above. That reader also checked the assertion that was added to the test of the return, whose step was raised by one after it had failed.
The earlier assertions, the shapes and the seed are unchanged, so the test is stricter than it was before the addition. In a trace, each run's first step after the return left the group out, and the second and at least four more summed it.
For two groups the assertion is at that second step, which is the earliest possible. For four it is one step later. The step without the group is by design, and [a drain has it too](a-drain-keeps-a-group-out-of-a-step.md).
