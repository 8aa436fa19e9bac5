# Groups without a batch make the others look slow

Id: 9c8-grown-1. Found by the test of the fix for 9c8-tally-1, which caused it.

**How it showed.** A run that counts epochs grew from one group to three. Its only working group was then evicted every few steps, for being "slow in 5 steps in a row", and spares took its slot in turn.

**Cause.** A group without a batch counted as one with a pass of almost no time. Once most groups were such, that was the median.

**Fix.** Only groups with a batch are compared. While one has none, the order in which gradients arrive says nothing about links either.

**Test.** `groups_without_a_batch_make_no_other_look_slow`.

**Cost.** While a group has no batch, no group is evicted for a link that is only slow.
