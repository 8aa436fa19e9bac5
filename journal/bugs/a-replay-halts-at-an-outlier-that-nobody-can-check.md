# A replay halts at an outlier that nobody can check

Ids: known-37.

**How it showed.** A replay without stored sums came to a committed outlier. The only other group kept failing its check, and the run halted.

**Cause.** A replayed step was reviewed like a live one, although the log knows what it must come to.

**Fix.** After one back-off, a replay uses a finite gradient on which every check has failed. The logged digest then decides, or the fingerprint for the last step. Under `accept_divergence` nothing would halt a wrong result, so the rule does not apply.

**Tests.** `a_replay_gets_past_an_outlier_that_its_only_checker_cannot_check`, which was expected to fail.

**Cost.** None that we know of.

**Attack.** A second reader read the change and ran the simulator's seeds, but built no case against it.
