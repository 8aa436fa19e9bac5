# Clipping of a few rows is not refused

Ids: clip-f1.

**How it showed.** A loop clamped one row of a gradient that has thousands, from its first pass on. It was not refused.

**Cause.** The test of an edit went by each gradient's norm and by a sample of its elements. One row changed neither by enough.

**Fix.** If the loop changes a norm at all, two more passes get a random gradient and its half. An element that is the same in both, and not zero, is held at a limit or is a constant. If there is one, a third pass negates the gradient, and the loop is refused if that element changes its sign.

**Tests.** The script `ClippingOneRowOfMany` fails without the fix. `MaskedRowsThatAreStillDecayed` is its control.

**Cost.** A loop that edits its gradient has two or three more passes in each test, and a copy of the edited gradients in host memory during them.

**Attack.** By its author, together with [promise-e8](clipping-that-skips-the-warm-up.md). A second reader ran masks of one row and of all rows beside a decay. The second was refused by an older test, which is part of [clip-f3](a-batch-without-weight-is-refused.md).
