# Two uses of `grad` differed from DDP

Ids: scripts-10.

**How it showed.** A loop that clipped at its gradient's own mean was not refused. With `zero_grad(set_to_none=False)`, a layer that a step skipped stood still, where plain AdamW moves it.

**Cause.** The test of edits looked only at proportion, and such a limit grows with the gradient. Every pass begins without gradients, so no zeros were kept.

**Fix.** If the loop changes the norm of an enlarged gradient, three more passes test that it leaves of a sum of two random gradients the sum of what it leaves of each.
If the source calls `zero_grad(set_to_none=False)`, a parameter that the pass has not reached, and that has optimizer state, gets zeros. Where that may be wrong, the step is refused:
under SGD with weight decay and no momentum, and if the source also sets gradients to `None` or decides by an option.

**Tests.** `ClippingAtAMultipleOfTheMean`, `CentringTheGradient`, `ZerosThatAreKeptForASkippedLayer` and `ZerosThatNoStateTellsOf` in `test_plain_pytorch.py`. Its plain loop now keeps zeros if the script does.

**Cost.** Three more warm-up passes for a loop that scales or masks its gradient. `skip_checks("hidden-state")` also turns off the reading of `zero_grad`.

**Attack.** The two original cases were run again, and pass. No new script was written against this fix.
