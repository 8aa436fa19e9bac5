# An evaluation's duration halts the run

Ids: 9c8-duration-1. Found by the independent test of the counting fixes.

**How it showed.** A tensor-parallel `run.evaluate` halted the run if its function also returned how long it had taken.

**Cause.** Ranks with the same tokens had to agree in every result, so that ranks which split the tokens would be noticed.

**Fix.** If they differ, the share is computed again. A result that then moves by over 0.1% on one rank does not follow from the tokens, and the lowest rank's counts. Any other difference is still refused. To exempt all floats would have hidden a loss that the ranks split.

**Tests.** `test_only_a_result_that_does_not_repeat_may_differ_between_ranks`.

**Cost.** Such a group computes one share twice.

**What stays.** A rank's own figure that repeats, such as its peak memory, needs a name of its own.
