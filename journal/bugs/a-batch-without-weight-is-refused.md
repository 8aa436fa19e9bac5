# A loop that gives a batch no weight is refused

Ids: clip-f3.

**How it showed.** A loop multiplied its gradient by a weight of its batch, which was zero for one batch. The run halted there, because the loop "drops a gradient that is too large". A gradient that was masked as a whole and then decayed was taken for a clipped one.

**Cause.** Since [promise-e8](clipping-that-skips-the-warm-up.md), an edit is tested on the step's own batch. The test took the loss of an enlarged gradient to be due to its size. It also took a result that stays the same when the gradient is halved to be at a limit.

**Fix.** After the first warm-up, two more passes get tiny gradients. If the loop drops those too, its edit is a mask. A result that a gradient of zero gives too is at no limit.

**Tests.** `test_a_loop_may_give_a_batch_no_weight` and the second case of `test_a_mask_may_cover_a_nan` fail without the fix. `test_skipping_spikes_outside_the_warmup_is_refused` is their control.

**Cost.** One or two more passes where the loop would have been refused.

**Attack.** The scripts that clip or skip spikes are still refused. A second reader looked only for correct loops that the fix harms, and found none in [the loops that they ran](nans-are-removed-in-each-group.md), one of which drops a batch's gradient.
By reading, the new passes run only where a refusal was due. A parameter that has a gradient in the halved pass, but none in the whole one, would now end in a `KeyError` in place of that refusal. That was not run.
