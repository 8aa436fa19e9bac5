# A hook's mean has the warm-up in its sum, but not in its count

Id: 9c8-closing-s1. The independent test of the clients and connectors found it. Taking counts back had caused it.

**How it showed.** With `self.sums["aux"] += x` and `self.count += 1` in `compute_loss`, the first mean of ones was logged as 1.8.

**Cause.** Only `self.name += ...` was taken back. While nothing was, the sum and the count at least agreed.

**Fix.** A count is any attribute, or item of a dict or a list, whose own value is in a sum that a hook stores there. NumPy arrays count too.

**Test.** `test_a_sum_goes_back_with_its_count_wherever_it_is_kept`.

**Cost, and what stays.** Each pass copies those items. A list that a hook appends to, a nested dict, and a container that it reaches through a local variable keep the pass. To set back all that a pass changes would repeat a set-up at first use.
