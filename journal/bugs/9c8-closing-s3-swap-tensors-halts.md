# `swap_tensors` halts on a tensor in `state`

Id: 9c8-closing-s3. The independent test of the clients and connectors found it.

**How it showed.** `torch.utils.swap_tensors` raised on an average in `state`, without a fault.

**Cause.** PyTorch refuses a tensor that has a weak reference, and Spareline's checks keep such.

**Still open.** No fix was tried. They could refer to the storage instead. `closing_s3` shows it.
