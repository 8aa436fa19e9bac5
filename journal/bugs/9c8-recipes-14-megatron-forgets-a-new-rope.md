# Megatron forgets a tensor that `on_step` has changed

Ids: 9c8-recipes-14. Found by the independent test of the clients and connectors.

**How it showed.** After a resume, the RoPE frequencies were the first ones again.

**Cause.** As for a tensor on a parameter: `Constants` had no modules that a `MasterWeights` derives.

**Fix.** `Updated` follows their unsaved tensors too.

**Test.** `test_a_derived_modules_tensor_outlasts_a_stop`.

**Cost.** Each has a copy of its first value in host memory. Autograd's count missed a write through `.data`, so each is also digested before and after an update that runs the script's code.
