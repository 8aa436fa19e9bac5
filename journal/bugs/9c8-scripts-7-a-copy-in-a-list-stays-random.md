# `--weights-only` leaves a copy in a list random

Ids: 9c8-scripts-7. Found by the independent test of the clients.

**How it showed.** A penalty on the distance to the first weights pulled the model towards its random values. The run exited 0.

**Cause.** Only modules were searched for copies, and only tensor by tensor.

**Fix.** Every tensor that the loop refers to is searched too, and a vector of all weights counts as a copy. In `state` it gets the loaded weights, and elsewhere it is refused.

**Tests.** `test_a_copy_in_a_variable_that_the_loop_uses_is_refused`, `test_copies_get_the_loaded_weights`.

**Cost.** None.
