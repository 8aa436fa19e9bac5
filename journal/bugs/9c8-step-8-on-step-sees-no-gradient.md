# `on_step` sees no gradient

Id: 9c8-step-8. The independent test of the PyTorch client showed it.

**How it showed.** Scores from `p * p.grad` stayed zero, and other weights were pruned.

**Cause.** The update had cleared `grad`, or had never set it.

**Fix.** In `on_step`, a read of `grad` gives a copy of the clipped average. The Hugging Face and Lightning connectors are left as they were.

**Test.** `ScoresFromTheGradient` in `test_recipes.py`.

**Cost.** A copy of each gradient that is read. A repeat of `on_step` for a lost main group still finds `None`.

**Rejected.** A refusal would halt scripts that only test `grad` before they clear it.
