# Ranks that update together never returned over slow links

Ids: known-18.

**How it showed.** In the simulator, a state took half a minute on the link, and a group was still out after 3,000 s.

**Cause.** There were two. A rank asked for the state again for each rank that said that it had missed the update, and the answers piled up. With that fixed, one rank's state still took 65 s and the others' 40 s.
Those gave up on it in every attempt, because a trainer waits for a pass and five seconds at most.

**Fix.** A rank that is already fetching the latest step does not start again. A rank whose state is arriving tells the others, which put off their update meanwhile.

**Tests.** `ranks_that_update_together_return_over_slow_links`, which was an expected failure, and still failed with only the first half of the fix.

**Cost.** The message `Fetching` (protocol 44).

**Attack.** None yet.
