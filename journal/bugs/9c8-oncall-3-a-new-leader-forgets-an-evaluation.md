# A new leader takes an evaluation for a stall

Ids: 9c8-oncall-3. It was found by the independent test of [another fix](9c8-user-10-an-evaluation-pages.md).

**How it showed.** The leader was killed 20 s into an evaluation. The status named a stuck worker, and the goodput lost those 20 s.

**Cause.** Each leader counted only from its own start.

**Fix.** Every coordinator notes when it learns of a round. If an evaluation still shows progress under a new leader, that earlier time counts too. One that has itself restarted counts from its restart.

**Tests.** `a_new_leader_counts_the_whole_of_an_evaluation`.

**Cost.** None.
