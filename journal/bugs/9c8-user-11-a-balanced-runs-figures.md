# A balanced run's figures are wrong while a group is out

Ids: 9c8-user-11. It was found by the independent test of being on call.

**How it showed.** 47% of the throughput was lost, and 25% shown. A step of four batches counted three, and the stand-in was ranked as the worst machine.

**Cause.** The monitor took each present group to do one batch.

**Fix.** A commit says how many batches it has. A balanced step loses what it takes longer than one at full strength, since only the trainers know how shares are rounded. A step with more batches than groups says nothing of lateness.

**Tests.** `a_balanced_step_has_all_batches_and_loses_what_it_takes_longer`. The case checked the ranking.

**Cost.** Lateness is not measured while groups stand in for another.
