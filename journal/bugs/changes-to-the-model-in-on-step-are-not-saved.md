# Changes to the model in `on_step` are not saved

Ids: scripts-2.

**How it showed.** After a kill, a new host trained without a dropout rate from numpy, an attribute that had gone back to `None`, a pruning mask or a replaced submodule. A replaced layer was trained by each group alone. The status was 0.

**Cause.** `Attributes` saw only values of four exact types, and nothing looked at a module's tables.

**Fix.** After an update that runs the script's code, every attribute is compared by identity. `None`, numpy scalars, tuples and deletions are saved. Any other new object is refused,
and so is a change of a module's submodules, parameters, hooks or names of buffers, or of an optimizer's parameters.

**Tests.** `AttributesOfAllKindsChangedInOnStep` and `test_a_change_in_on_step_that_cannot_be_saved_is_refused` in `python/tests/test_state.py`.

**Cost.** The refusal comes in the update, so that step has committed, and the run halts there. A harmless change, such as a hook that only logs, needs `skip_checks("model-changes")`.
The comparison takes 5 ms for 500 modules, where it took 2 ms, in each update that runs the script's code.

**Attack.** Six other kinds of change gave wrong weights, and [are now saved or refused](more-of-an-updates-changes-were-not-saved.md).
A forward pass in `on_step` through an LSTM with weight norm was refused for PyTorch's own list of weights, and now trains as in plain PyTorch.
