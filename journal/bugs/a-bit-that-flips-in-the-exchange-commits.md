# A bit that flips in the exchange commits

Ids: known-30, newhosts-b2.

**How it showed.** One bit of a gradient was flipped as it was handed to the all-to-all. All hosts applied the same wrong sum, so their digests agreed.

**Cause.** A host measures its gradient before it sends it, and `torch.distributed` has no checksum.

**Fix.** The copy that is sent is compared with the measured gradient. Both ends of each path add up the words of their blocks as integers, and compare them in the round's report, which has a checksum of its own.
The sum of each averaged slice is compared with those of its parts, up to the most that rounding could explain. Damaged gradients are sent again, up to four times in all, and then the path's ends report it.

**Tests.** `test_a_bit_that_flips_in_the_exchange_does_not_commit` in `python/tests/test_bad_data.py`, and six tests in `python/tests/test_exchange.py`, from `test_any_bit_that_flips_in_a_block_is_sent_again` on. They also ran on the fake GPU.

**Cost.** Each gradient is read several times more, and a GPU converts one slice at a time to 64 bits. The time has not been measured.

**Attack.** A second reader went through the bound on rounding, for subnormal numbers, overflow and both wire types, and found no healthy round that it refuses. That reader built no new case.
A third ran twelve kinds of gradient on Gloo: NaNs with any payload, infinities, the largest and subnormal numbers, spikes, ties in rounding, zeros and none at all. They had both wire types and both reductions, tensors of one element to two million,
hosts without a block, and a replay's uneven shares. No round was taken for damaged. `test_no_extreme_value_is_taken_for_damage` keeps a part of that.

**The backend's own all-reduce** (newhosts-b2) shows no blocks, and a low bit is within its rounding. So each slice is reduced twice on the same communicator, and each host compares the words of its two results.
A backend need not repeat its order of addition, so what is sent again goes through the ordered exchange, and such a backend costs time but stops nothing. This doubles the traffic of that mode. A bit that flips alike in both all-reduces is still missed.
That was replaced by [one all-reduce and a bound](../two-reductions.md). Its tests were the case `flip-low` of the test above, and two that have gone with it. A second reader followed a flip through either all-reduce, at a sender and at one receiver, and through the report, and found none that commits. That was by reading only, and it has not run on a real GPU.
