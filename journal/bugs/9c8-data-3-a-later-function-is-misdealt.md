# `--from-store` misdeals a later batch function

Ids: 9c8-data-3. Found by the independent test of the data.

**How it showed.** With a fixed global batch and fewer groups, 360 samples of the second function were passed over, and 720 trained twice.

**Cause.** The new dealing was computed in the first function's samples, and applied to every call of `indices`.

**Fix.** Each function is asked for its size in both shapes, and the dealing has all those pairs, with the step function's own sizes. Any other size is refused when it is asked for. A later function that deals by hand is refused like a first one.

**Tests.** `test_a_later_function_goes_on_in_another_shape`.

**Cost.** One function that turns to another size by the step halts the run there, if the batch size has changed. An earlier version's run from the store with another batch size gets another digest at its step 0.
