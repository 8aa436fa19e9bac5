# A hook's mean has the warm-up in its sum, but not in its count

Id: 9c8-closing-s1. The independent test of the clients and connectors found it. Taking counts back had caused it.

**How it showed.** With `self.sums["aux"] += x` and `self.count += 1` in `compute_loss`, the first mean of ones was logged as 1.8.

**Cause.** Only `self.name += ...` was taken back. While nothing was, the sum and the count at least agreed.

**Fix.** A count is any attribute, or item of a dict or a list, whose own value is in a sum that a hook stores there. NumPy arrays count too.

**Test.** `test_a_sum_goes_back_with_its_count_wherever_it_is_kept`.

**Cost, and what stays.** Each pass copies those items. A list that a hook appends to, a nested dict, and a container that it reaches through a local variable keep the pass. To set back all that a pass changes would repeat a set-up at first use.

**What its independent test found.** A count's new key went back although the set-up that had made it stayed, so the next pass raised a `KeyError`. It now goes only if the dict has a default or the hook tests for that key (`test_a_new_key_goes_only_if_the_next_pass_makes_it_again`). And a maximum beside the sums was added to the loaded one, so a spare had 8 for 4. An item that a hook assigns under a constant key is now no count, nor is a value whose last operation is no addition (`test_a_maximum_or_a_mean_is_not_added_to_the_loaded_one`). A count in a dict and a list of values still disagree, which the case `closing_v1` shows.
