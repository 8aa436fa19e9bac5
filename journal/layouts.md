# Which part of which tensor a rank holds

2027-01-08

**Problem.** "Sharded" meant DTensor. Its type, placements or mesh were asked for in the state, the shard format, the gradients, the topology and the metrics,
and `tensor.shape` stood for the whole tensor's. In Megatron a parameter is a plain tensor that is one rank's part, so each of those places would have needed a second case.

| Option | Verdict |
|---|---|
| One layout for the run | Not built. One model mixes DTensors with whole tensors, and optimizer state has both. |
| A table from names to parts, passed to every caller | Not built. Optimizer state, the committed copies of buffers and the targets of a load have no name where they are made, and a DTensor would need entries that repeat what it carries. |
| Wrap plain parts as DTensors | Not built. A flat range is no placement, and every operator of the update would pay for the dispatch. |
| **A `Layout` for each tensor: the declared one, or else that of its type** | Chosen. What is derived from a parameter gets its layout through `adopt` and `wrap`. |

A form for plain parts needs two methods, `shape` and `ranges`. `test_layout.py` has one for boxes and one for flat ranges. Without a change to any caller
they are saved with their optimizer state and buffers, load in another cut, and are told from replicas. Neither has trained in a cluster.

Replicas are not part of the interface. The topology already finds them by comparing names, shapes and ranges, and checks them against the values, which a declaration would not be.

**Cost.** A lookup is a Python call, so the local values are read without one, and that read now takes one call in place of two. Python calls with 1,134 parameters:

| | Before | After |
|---|--:|--:|
| Two steps in one process, one of them computed twice | 216,126 | 202,603 |
| FSDP2's parameters: offering and finishing the gradients, and the digest | 50,113 | 49,010 |
| A snapshot of those | 281,897 | 266,021 |

Digests, facts and shards were equal in both. At first the shards seemed to differ: safetensors writes a header's metadata in any order.

Flat ranges, names and gradients outside `grad` came with [Megatron](megatron.md).
