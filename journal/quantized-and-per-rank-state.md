# Quantized state, state of one rank, and averages of shards

2027-01-08

**Problem.** torchao's float8 all-gather and its 8-bit optimizers crashed, because their tensors have no memory of their own. Optimizer state that is not sharded like its parameter was refused, and so were DTensors in `state`.

| Case | Choice | Instead of |
|---|---|---|
| A float8 weight | Its local values are the tensor inside it. Its precomputed scale is dropped before each pass, since a new rank lacks it and a resync outdates it. | Unwrapping any subclass with a `_tensor`, which would silently lose another's scales. Other subclasses are refused by name. |
| An 8-bit moment | The tensors inside it are saved, with its class's name. A load looks that up only among imported modules. | Saving it dequantized, which takes four times the bytes and need not give the same codes back. |
| State of one rank's part | Its name has a hash of the part. It loads in place, since such optimizers keep lists of it. | The rank's number, which would tie it to the pipeline's layout too. |
| DTensors in `state` | Saved as pieces, and loaded in the layout of the host's own tensor, or of a parameter like it. | |

All four together give plain PyTorch's bits through a kill, a blackout and a start from the store, on the fake GPU. The third is a small optimizer in the test that keeps factors as Shampoo does. Shampoo itself has not run.
