# A restore separates what shared memory

Ids: state-a4, state-a5, state-a6.

**How it showed.** Each of these scripts finished with other weights than plain PyTorch's.

- state-a4: an optimizer kept one count for all parameters, or `on_step` made views of a tensor in `state`. On a new host, a write to one no longer changed the others.
- state-a5: an object's `load_state_dict` assigned new tensors and lists, and the script or the model went on reading the old ones. The warm-up calls it, so this needed no fault.
- state-a6: a replay wrote into a buffer's first tensor, which was a row of the script's table, since it had not run the pass that first assigned to the buffer. A restore did the same to a frozen parameter with new `data`.

**Cause.** A shard and a sum have only values.

**Fix.** A shard notes which tensors lie in others, and they are joined again if their values agree. After `load_state_dict`, an attribute that the object saves and that the script has never assigned gets its first object back, with the loaded content.
A gradient's flags say whether the pass has assigned to a buffer that the warm-up left alone. A byte for each buffer would have been more exact, but would have changed the length of every earlier run's sums. A frozen parameter with new `data` is restored into memory of its own.

**Tests.** In `python/tests/test_state.py`: `OptimizerWithOneCountForAllParameters`, `ViewsThatOnStepMakes`, `ObjectThatLoadsByAssigning`, `FrozenParameterAssignedFromATable` and `test_it_trains_as_in_plain_pytorch_across_a_replay`.

**Cost.** A snapshot looks at the address of each tensor. In a step with that flag, any other buffer that the warm-up left alone and that changes gets a new tensor too.

**Attack.** It found [state-a8](views-that-overlap-in-part-are-separated.md).
