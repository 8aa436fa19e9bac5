# A stand-in's time lacks a pass

Ids: 9c8-K89. Found by the simulator's seeds 2020989 and 2066427.

**How it showed.** Under a constant global batch, a long batch counted against its first host if the step was also sampled.

**Cause.** A host that had finished and was given a further batch began its clock anew. The leader took its time for that of both passes and subtracted one, so the long batch looked ordinary. The search for stragglers halved that time too.

**Fix.** The clock goes on from the time of the earlier passes.

**Tests.** `a_long_batch_that_a_stand_in_computes_before_a_check_counts_against_nobody`.

**Cost.** None.
