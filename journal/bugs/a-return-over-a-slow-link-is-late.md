# A return over a slow link makes steps late

Ids: seeds-f2, which is open.

**How it showed.** [The fix that lets a group return over such a link](a-last-sum-takes-too-long-to-fetch.md) has this cost, which was at first listed only as a limit of promise 3. In the simulator one host died for good, and a sum had about 1 MB:

| Groups | Link | A usual step | The longest step until the group was back |
|--:|--:|--:|--:|
| 2 | 1 Mbit/s | 10 s | 28 s |
| 2 | 480 kbit/s | 20 s | 57 s |
| 2 | 240 kbit/s | 38 s | 112 s |
| 3 | 240 kbit/s | 75 s | 97 s |

**Cause.** A group that returns must fetch the state and every sum since, and the last sum must cross its link between two commits. A lone group has no exchange, so it would outrun the other, and waits for up to three exchanges in each step.

**Fix.** None. The waits used to end within the 30 s, and then the group never came back and healthy hosts were blamed, which was worse.
A returning group could receive the last sum during the exchange that makes it, and a lone group could spread its wait over more steps. Neither was built, since both change every return, for links on which an exchange takes over 10 s.

**Tests.** `a_return_over_a_slow_link_costs_under_30_s` is expected to fail.

**A second attempt (9c8-K63).** A lone group waited for one exchange and 25 s, but at least two exchanges. At 480 kbit/s its steps fell from 57 s to 45 s, and the return took six such steps instead of three.
But the first step of both groups then took 73 s, for a reason that we have not traced, and at 80 kbit/s the group was no longer back within five steps. It was taken back.
Where one sum takes over 30 s more than a usual step on the standby's link, no rule can help, since the last sum must cross between two commits.
