# A decay in float16 is taken for clipping

Ids: clip-f2.

**How it showed.** A loop divided a float16 gradient by its loss scale, and then added a term of the weights, which the documents allow. It was refused for clipping.

**Cause.** The test of sums takes such a term to vanish beside the enlarged gradient. In float16 that gradient cannot be large enough.

**Fix.** If the sums differ, one more pass gets a gradient of zero, and what the loop makes of that is subtracted.

**Tests.** The script `Float16WithADecayAfterUnscaling` fails without the fix.

**Cost.** One more pass before such a refusal.

**Attack.** A second reader has read it, and found nothing. `ClippingFloat16` and `ClippingAtAMultipleOfTheMean` are still refused.
