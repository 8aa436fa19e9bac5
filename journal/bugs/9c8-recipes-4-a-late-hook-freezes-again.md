# A late start of an epoch freezes a layer again

Ids: 9c8-recipes-4. Found by the independent test of the clients and connectors.

**How it showed.** A step unfroze what its epoch's start had frozen. Every resume in that epoch halted, and after a kill two groups disagreed.

**Cause.** The late hook overwrote the modes of the state.

**Fix.** Every commit sets all modes, so they are put back after a late hook.

**Test.** `test_a_layer_that_a_step_has_unfrozen_stays_so`.

**Cost, and what stays.** None is known.
