# More of an update's changes were not saved

Ids: state-a2, state-a3.

**How it showed.** After a change of host, scripts finished with other weights than plain PyTorch's. In state-a2 an update had called `config.update(...)`, set an attribute of a parameter, changed an optimizer's `defaults`,
changed a list in one of a library's modules, or added a hook to a parameter or an optimizer. In state-a3 an optimizer counted in a helper object, or began to fill a list after its first step.

**Cause.** `Attributes` looked only at the modules' and optimizers' own attributes, by identity. An optimizer's numbers were compared only in the warm-up, and only in collections.

**Fix.** Plain values in a `config`, in `defaults` and on a parameter are saved. New hooks are refused, and so is a change in a library module's list or dict unless `state` holds that. The optimizer's numbers are compared in every update that runs code other than PyTorch's.

**Tests.** In `python/tests/test_state.py`: `ConfigUpdatedInOnStep`, `OptimizerThatCountsOnTheParameters`, `OptimizerThatChangesItsDefaults`, `ScalesOfALibrarysModuleInTheState`, and the tests of refusals.

**Cost.** A refusal in an update follows that step's commit. A library module's list that only changes its length is taken for a collection of measurements. Tensors outside an optimizer's state are still compared only in the warm-up.
