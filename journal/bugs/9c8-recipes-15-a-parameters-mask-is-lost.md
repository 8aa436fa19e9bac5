# A tensor on a parameter is lost at a resume

Ids: 9c8-recipes-15. Found by the independent test of the clients and connectors.

**How it showed.** A pruning mask in `weight.mask` was all ones again, and the pruned weights grew back.

**Cause.** `Attributes` left tensors to `Constants`, which knew only those of modules.

**Fix.** `Updated` follows those of parameters too. They are not compared between hosts or checked after a pass, since libraries keep scratch there.

**Test.** `test_a_parameters_tensor_outlasts_a_stop_and_a_repeat`.

**Cost.** Each has a copy of its first value in host memory. Autograd's count missed a write through `.data`, so each is also digested before and after an update that runs the script's code.
