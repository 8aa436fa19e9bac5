# A loader's workers miss a change by `on_step`

Ids: 9c8-recipes-2. Found by the independent test of the clients and connectors.

**How it showed.** They kept old labels for good after `None` became a tensor, after a write beyond a tensor's first 32 elements, and after a change deep inside a `Subset`.

**Cause.** The watch left out all three.

**Fix.** It counts a table in place of `None`, and the writes to a long tensor. Each inner dataset gets the whole depth. A long list or NumPy array counts no writes, so it is compared with a copy.

**Test.** `test_the_workers_start_anew_after_a_change`.

**Cost, and what stays.** The trainers now refuse the last two kinds of change, as they do others. The copies take up to 16 MiB, and each step a few milliseconds to compare that much. A write beyond the first 32 items of one that does not fit is still missed.
