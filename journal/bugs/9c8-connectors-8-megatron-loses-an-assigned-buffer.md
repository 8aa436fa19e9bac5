# A Megatron model's buffer is lost if a pass assigns to it

Ids: 9c8-connectors-8. Found by the independent test of the clients and connectors.

**How it showed.** After `self.scale = 0.5 * self.scale + ...`, the export and a resume had the initial value.

**Cause.** `add_buffer` registered the tensor on a module of `MasterWeights`, and the run watched that place.

**Fix.** The inventory gives the place in the derived module that holds the tensor.

**Tests.** `test_what_changes_in_a_derived_module_reaches_a_new_host` in `test_layout.py`.

**Cost.** None.
