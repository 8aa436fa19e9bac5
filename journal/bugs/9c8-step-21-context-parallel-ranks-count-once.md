# Of ranks that split the tokens without FSDP2, only the first counts

Ids: 9c8-step-21. Found by the independent test of the PyTorch loop.

**How it showed.** Two context-parallel ranks that all-reduce their gradients counted 64 of 128 tokens in `stats`, and half of an evaluation.

**Cause.** Ranks with one batch were taken to have the same tokens, unless FSDP2's mesh told them apart.

**Fix.** `Run(context_parallel=...)` names those ranks. Without it, ranks that hold the same parameters, exchange floats and pass different losses are added up. Two forms are ambiguous: the same with equal losses, and different losses from other parameters. They are refused in the warm-up if the ranks share a statistic or evaluate.

Such ranks may also reduce their numbers only in an evaluation, which the warm-up does not run. Those were added twice. Each share's collectives are now watched, and after a reduction the ranks count once, or are refused if they still differ.

**Tests.** `test_counting.py`.

**Cost.** A script that had all-reduced its statistics over such ranks must leave that out, as under FSDP2.

**Rejected.** Going by the mesh dimension's name: one that spans all ranks has the default group, without a name.
