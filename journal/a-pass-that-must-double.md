# A pass that must double

In a [balanced run](a-constant-global-batch.md), a fixed `divide_by` scaled the gradient up while a group was out. A body that counted the whole list and
trained on a part of it lost samples. Nothing refused either.

| Option | Verdict |
|---|---|
| Watch which items the body takes | We had that. Counting the tokens looks like training on them. Deleted. |
| Rescale by the list's length | A count of tokens cannot be told from a fixed number, and lost samples stay lost. |
| Give each micro-batch twice in a warm-up pass, with the same seeds | Chosen. The gradient and `divide_by` must double. It also finds a mean over the list, and dropout outside the loop. |

It costs three passes' time, and allows the 3% of the other probes, for noisy kernels and sums in bfloat16. A sharded group pays once, in its set-up.
Any other worker learns of the setting only with its slot, so a spare joins three passes later. Testing all scripts before they join would have
burdened elastic runs, and a variable from the launcher would have missed the workers of other launchers.

The first version read `grad` where the other probes do. Master weights have none yet at that point, so it compared zero with zero.

## Lightning

Its hooks take the last `batch_idx` of a step for the one with the update, and a loss may depend on that number. So an absent group's micro-batch
keeps its number, and runs just before the own one with that number. Its synced logs are added to that one's.
`divide_by` is the list's length over the usual one. That is exactly 1 in any other run, which so keeps its bits.

## Megatron

Whole batches worked unchanged, bit for bit. Micro-batches need `calculate_per_token_loss`. Dropout is refused and not seeded for each micro-batch:
Megatron has generators of its own, and the middle stages of a pipeline need not read the list.
