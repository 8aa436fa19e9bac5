# torchtitan's trainer

2027-01-01

**Problem.** torchtitan was refused for its optimizer container, and a DeepSeek-V3 that was taken apart by
hand trained without load balancing and said nothing. Its trainer assumes in five places that it sees all
data-parallel ranks: the loader's rank, the token count, the expert loads, the metrics and validation.

**Design.** torchtitan builds one group as if it were the whole job, and runs the forward and backward
passes. A subclass replaces only the loop. [The guide](../docs/TORCHTITAN.md) has the result.

## Expert biases

| Option | Verdict |
|---|---|
| Step torchtitan's container, with its hook | The hook sums over one group only. Its collective would also make a whole group resync after each fault. |
| Write the rule for the bias again | It would drift from torchtitan's. |
| **Send the loads as `stats`, and run torchtitan's hook at the commit, told that it has no peers** | Chosen. |

We built only the last. Hooks that we do not know are refused by name.

## Token counts

torchtitan sums the token counts over all ranks before the backward pass. We know the groups of a step only
at its commit. For the main loss that is no obstacle: it is divided by a constant, and `divide_by` corrects
the sum. But one divisor cannot correct several objectives with different counts.

| Option | Verdict |
|---|---|
| One gradient for each objective | Exact, but it multiplies the backward passes and the traffic. Not built. |
| Announce the next batch's counts in this step's `stats` | Exact only while no group drops out, and the loader must look ahead. Not built. |
| Refuse such recipes | That would refuse multi-token prediction, and all fine-tuning of DeepSeek-V3. |
| Normalize further objectives in each group, and warn | Our first choice. A warning among torchtitan's start-up lines is easily missed, and the run then differs from plain torchtitan with exit status 0. |
| **Refuse, unless the recipe asks for normalizing in each group** | Chosen. |

With multi-token prediction and three groups, the loss differs by up to 1e-4 in 12 steps. With one group it
differs by 1e-7, so the normalization is the only cause. Merely computing in bfloat16 gives 5e-5.

## The reference

The tests compare with plain torchtitan, also after faults. A replica that the step log leaves out gets a
batch of padding, and does not advance its loader. One comparison then checks the samples, the token
weights, the schedule and the biases.

The first DeepSeek-V3 comparison agreed to 1e-7 for eight steps, and had weights that were 1e-3 apart after
twelve. torchtitan computes the experts in bfloat16 whatever the recipe says. With that cast removed on both
sides the weights agree to 1e-7, so the tests remove it rather than accept a wide tolerance.

## What it found

- **Losing rank 0 restarted its whole group if the script had called `dcp.load`.** Rank 0 scatters the plans,
  and PyTorch pads them with arbitrary bytes, so the replacement never matched the record of set-up. Only
  gathers were trimmed. Our first fix parsed the pickle to find its end. We dropped it, because
  `weights_only` sends zip files, and now take the sizes from PyTorch's own frame.
- **An old and a new rank hung in their warm-up pass.** torchtitan's chunked loss leaves
  `reshard_after_forward` switched on for the output layer. So the old rank gathered its weights once more
  than the new one. Any script that changes FSDP2's settings in a pass could meet that. They are now put back
  before a warm-up pass, as pipeline schedules already were.
- **`DistMuon` creates its momentum only in its first step**, which was the warm-up's and was undone. The
  integration creates it beforehand.
- **torchtitan's constructor swallows an exit with status 0**, through torch's `@record`. A host that is
  released while it builds would go on with half a trainer, so the subclass calls the undecorated function.
- **torchtitan 0.4.0 cannot load a tokenizer with tokenizers 1.0**, and with an older one it cannot be installed
  beside transformers 5.27. So its tests have their own packages, in front of the main environment's.

```sh
make test-torchtitan-full
```
