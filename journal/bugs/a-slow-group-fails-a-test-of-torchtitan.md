# A slow group fails a test of torchtitan

Ids: the half of known-51 that is about torchtitan.

**How it showed.** On an overloaded machine a test of torchtitan once failed, probably because a healthy group had missed a step. The logs were lost.

**Cause.** We stopped one group's process for nine tenths of the time while the run started. The run took four steps without it, as `min_groups = 1` allows. Losses and weights
were still within 1e-6 of those of the plain job that follows the log. But that job gives an absent replica padding and counts it in `n_tokens_seen`, so the comparison of
`test_without_faults_the_curves_are_those_of_plain_torchtitan` failed. That fits what was noted. Without the logs we cannot prove that it was the same failure.

**Fix.** The test was wrong to count on groups that start equally fast. It now sets `min_groups` to all groups, and asserts that every step has them and that no host was fenced. It compares what it did before.

**Tests.** With the same slowed process and that setting, all twelve steps had both groups and the comparison passed.

**Cost.** None.

**Attack.** A second reader found the test as strict as before. It keeps its comparisons and limits, and a group that is put out without cause now fails its two new assertions, or stalls it.
