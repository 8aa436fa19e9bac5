# Ten more ports, from the guides alone

*2027-01-01*

**The problem.** [Our first ports](porting-unseen-scripts.md) were written after reading the package, and the checks that followed a
review were fitted to that review's scripts. We did not know how a newcomer's port of some other script would fare.

Ten public training scripts were ported from the README and the guides, before the porter had read the package's source. The porter did know the
review and this journal. Each kept its repository's model and loss code where that runs on a CPU, shrunk, on synthetic data. The
loops were retyped. The ports are not in this repository, because they are other people's code.

Each port ran 40 iterations on two groups. The original loop then ran under torchrun on the same batches and random numbers, and
computed its own batch size, rates and number of steps. The port ran once more through a kill, a pause of one
host for 15 s or for eight steps, and a blackout. With `--min-groups 2` all three use the same batches. The figures are the largest difference of any weight.

| Repository | What is special | First try | Against DDP | After faults |
|---|---|---|---|---|
| karpathy/build-nanogpt | A token stream, accumulation by the world size | Right | 0 | 0 |
| facebookresearch/DiT | An EMA, a frozen encoder, a process group of one | Right | 0 | 0 |
| facebookresearch/simsiam | Batch norms (not synchronized, on a CPU), a rate for each epoch | Right | 0 | 0 |
| facebookresearch/ConvNeXt | Accumulation, mixup, layer decay, an EMA | Right | 1e-7 | 0 |
| seba-1511/dist_tuto.pth | Gradients averaged by hand | Right | 0 | 0 |
| LambdaLabsML/distributed-training-guide | FSDP2 from the meta device, DCP in the loop; compared with HSDP | Right | 0 | 0 |
| facebookresearch/detr | A `BatchSampler`; boxes counted over all ranks | Refused twice | | |
| openai/guided-diffusion | EMAs in lists, a sampler that learns from all ranks' losses | **Wrongly refused** | 2e-7 with the check skipped | **0.0015** with it skipped |
| facebookresearch/ijepa | A collator that seeds itself by a counter | **Silently wrong** | 0 | **0.039** |
| jik876/hifi-gan | Two optimizers that take turns on one batch | **Silently wrong** | **0.004** | 0 against itself |

So six were right at the first try, one was refused with the true cause, one was refused though it was right, and two trained something else.
After the changes below the last four have a difference of 0 from DDP (2e-7 for guided-diffusion), and of 0 after faults.

- **guided-diffusion found a bug of ours.** A restore put new tensors into a dict of the state, and the script went on updating the old
  ones through its lists. The check for unsaved averages was right about that, but told the script to do what it had done. Dicts are now restored in place.
- **I-JEPA's** new hosts began the collator's counter again. Spareline had seen that the batch did not repeat, and said so in a host's log
  only. We had taken a generator of the dataset's own for harmless, because the samples stay the same. It is now refused, and one line cures it.
- **HiFi-GAN's port followed the guide**, which gave each turn a step, and so a batch, of its own. The guide now says that, and how to share the batch.
  No check can know which of the two a script means.
- **DETR's** second refusal named `divide_by`, which would divide all terms of its loss. The guide has a recipe now, and the `BatchSampler` is accepted.

## Limits that were wrong answers

The known issues listed several ports that trained something else. For each we looked for a test of behaviour first.

| Mistake | Now |
|---|---|
| A collective behind `if dist.is_initialized()` | One warm-up pass runs in a fake process group of DDP's size, whose ranks all send the same. |
| Gradients summed by hand, and divided by the wrong size | Among identical ranks, an average must leave the gradient as it was. |
| Negatives gathered inside a sharded model | Scaling that collective would accuse expert parallelism too. So the other ranks change their batch, and the first rank's output must stay. |
| Data chosen by the rank, and hidden by dropout or noise | The passes for two groups get one seed, and the model's inputs are compared. |
| A variable that first matters at a later step | It is a suspect, and is tested as [an attribute is](hidden-state.md#changes-that-begin-later). |
| `LOCAL_RANK` taken for the rank | The source is read. |

**Variables.** To watch all of a script's globals would make a suspect of every meter, and each test stalls the run for two passes on each new
host. By arithmetic that is 0.46% at 40 faults a day and steps of 5 s. So only the names that the step function reads before `run.step`
are followed. A `for` loop has no such function, and its local variables cannot be set from outside.

**`LOCAL_RANK`** is the one check by shape. We reasoned through three others, and built none:

| Option | Why not |
|---|---|
| Make it the rank, and reorder `CUDA_VISIBLE_DEVICES` | Every script reads it before it has a rank, so no spare would be warm. |
| Compare the groups' warm-up gradients | `LOCAL_RANK % size` agrees in all groups until a spare comes. |
| Change the variable for one pass | `x.to(local_rank)` would use another host's GPU. |

## Errors

[Earlier](one-launcher.md#who-decides-that-an-exception-ends-the-run) a `RuntimeError` in evaluation needed a second machine, which may never evaluate.
Our first change let one machine suffice for any code after a step. But then a host that keeps running out of memory in its update would
halt the run. So it holds only inside the main group's `run.evaluating()`. The price is that one machine with a stale mount can halt a run
that has no spare elsewhere, where it would otherwise lose every evaluation.
