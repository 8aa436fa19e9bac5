# Views that overlap in part are separated

Ids: state-a8.

**How it showed.** `on_step` put `whole[:3]` and `whole[1:]` into `state`. On a new host, a write to one no longer changed the other. The same held for sharded tensors in an optimizer's state.

**Cause.** A shard noted only tensors that lie wholly inside a dense tensor of the same type, and left out sharded ones.

**Fix.** A shard notes every set of tensors whose local memory overlaps, with each one's offset and strides. A new host joins a set in the memory of its parameter or of its largest tensor, and otherwise in new memory.
It does that only if no value changes. The notes of earlier checkpoints are still read.

**Tests.** In `test_state.py`: `ViewsThatOverlapInPart`, `ARowAndAColumn`, `ViewsOfTwoTypes`, `ParameterThatOnStepMakesAView` and `test_sharded_tensors_share_memory_again`.

**Cost.** None.

**Attack.** A chain of views, interleaved ones, a diagonal, an expanded view and a parameter's rows held. A list that an update had put into two places of `state` came back as two,
and so did numpy arrays that overlapped an array or a tensor. Both trained other weights. A list, a dict or an array in two places is now noted and shared again (`OneListInTwoPlaces`).
Arrays that an update makes overlap are refused, even if nothing writes to them (`test_what_a_new_host_would_get_differently_is_refused`). Sharing between two entries of `state` is noted only for tensors.
