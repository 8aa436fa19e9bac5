# A first stage's zeros hide the last stage's results

Ids: 9c8-step-5. Found by the independent test of the PyTorch loop.

**How it showed.** Two pipeline stages returned the manual's `{"loss": sum(losses), "batches": len(losses)}`. The evaluation counted 0 of 8 batches, beside the right loss.

**Cause.** Of the ranks with the same tokens, the lowest that had a name counted, whatever its value. `stats` had the same mistake.

**Fix.** An evaluation passes over zeros. That is no guess: with one result and otherwise zeros, adding them up and counting once agree. Results that differ by over 1% are refused, by the check `same-tokens`. A statistic that ranks with and without a loss pass is summed a second time from the first rank with a loss, and that sum stands in if the first is zero.

**Tests.** `test_counting.py`.

**Cost.** A script whose tensor-parallel ranks return different values, such as a time, halts at its first evaluation. No earlier pass could show that.
