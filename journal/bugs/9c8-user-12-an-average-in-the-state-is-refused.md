# An average that holds the model, or comes from inference mode, is refused

Ids: 9c8-user-12. Found by the independent ports of other projects.

**How it showed.** An EMA with the model as a submodule was refused for changing a batch norm's statistics outside a commit. A tensor in `state` that was made under `torch.inference_mode()` raised an error.

**Cause.** An entry showed the model's live buffers, which a pass may change. An inference tensor has no count of writes, and takes writes only in that mode.

**Fix.** An entry is read with the committed value in place of each live buffer, so checkpoints keep their names and digests. An inference tensor is watched by its digest alone, and is loaded in place under inference mode.

**Tests.** `test_an_average_may_hold_the_model_with_its_buffers` and `test_the_state_may_have_a_tensor_from_inference_mode`.

**Cost.** Each read of an entry with tensors looks up the buffers' addresses. Such an EMA still saves the weights twice.

**What stays.** An object that is no module, and whose own `load_state_dict` copies into an inference tensor, raises as it does in plain PyTorch.
