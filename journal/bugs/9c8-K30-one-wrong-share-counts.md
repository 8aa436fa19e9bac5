# One wrong share of an evaluation counts

Id: 9c8-K30. It was a known issue.

**How it showed.** One worker's share was NaN once, and early stopping ended the job with status 0.

**Cause.** The first result of each part counted, unchecked.

**Fix.** The leader deals a part again if its sums are not finite, or 8 times off those of other parts, until two of up to three groups agree. A run of one group repeats a share that is not finite.

**Test.** `a_result_that_stands_out_counts_only_if_another_group_confirms_it` in `leader/evaluations.rs`.

**Cost.** A share that is rightly odd is computed twice. If no other group enters the evaluation, it waits a quarter of `late_max_s`. Smaller errors still count.

**Rejected.** Computing every share twice would double each evaluation.
