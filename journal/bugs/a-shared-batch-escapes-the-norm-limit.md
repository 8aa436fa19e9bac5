# A batch that is shared out escapes the limit on norms

Ids: 9c8-data-8. The independent test of the data found it.

**How it showed.** While a group was out, a balanced run committed its batch of norm 120, with `max_grad_norm = 50`.

**Cause.** The limit was tested on each part of the sum, and a part had only 1/N of that batch.

**Fix.** A run with a limit on norms deals whole batches. Dividing the limit by N, and retrying with whole batches above that, would retry every step of a large run.
It would also miss a batch with few tokens.

**Test.** `a_limit_on_norms_keeps_batches_whole`.

**Cost.** While a group is out, such a run is as slow as one with `"constant"`.
