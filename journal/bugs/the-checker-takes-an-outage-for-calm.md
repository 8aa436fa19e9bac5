# The checker takes an outage for calm

Ids: seeds-f8. This was the simulator's mistake, and not the product's.

**How it showed.** In seed 81873837 at 17f4196f, and with the fix of seeds-f3 too, the checker said that the copies of a shard stay in one rank.

**Cause.** Copies must soon be apart unless a fault is in the way, but the checker looked for faults only when a step was committed or replayed. At the commit at 442 s the further copy was under way, and a cut broke it off.
Faults then kept the run from any step for 175 s. The next leader asked for the copy again at once, and the checker took all of that time for calm.

**Fix.** The wait begins anew whenever a fault begins or ends, as it already did if a commit saw the fault. Its length is unchanged.

**Tests.** `a_fault_between_two_commits_restarts_the_wait_for_spread_copies`. The seed passes with only this change.

**Cost.** Copies that stay in one rank are found only in a calm without any fault, and no longer across faults that came and went between two commits.

**Attack.** A second reader found it as strict as the rule that it checks: any fault already ended the wait if a commit saw it. With the fix of [seeds-f3](copies-stay-in-one-rank-beside-leaving-hosts.md) taken out, the changed checker still fails seed 80011374, at the same moment.
