# Megatron-Core, plain shards and master weights

2027-01-08

**Problem.** Most runs of this size use Megatron, and a port by the guide was refused four times over. Its shards are plain tensors, each stage numbers its layers from 0,
its optimizer updates float32 masters that are no parameters of the model, and its gradients are in `main_grad`.

| Option | Verdict |
|---|---|
| Megatron's weights are the state, and `optimizer.step()` is a collective update | Not built. The whole gradient would cross groups in place of one rank's share, and all ranks would resync after any fault. |
| Teach `State` and `Gradients` about masters and `main_grad` | Not built. Every user of a parameter would need a second case, and DeepSpeed a third. |
| **The masters are the model (`MasterWeights`), and the trainer's weights are a cache** | Chosen. The core gained five calls. An update needs no collective. |

**No callback communicates.** The first design gathered the weights only when the state had changed. But one rank resyncs alone, so the ranks would disagree, and hang.
So `on_change` only casts, and every pass gathers, which is as often as in plain Megatron. A float32 master of the distributed optimizer lies in that all-gather's output, where an abort
would ruin it. It gets memory of its own, at the cost of one rank's share of the weights.

**Flat ranges.** A shard's entry has the tensor's box, and a range of that box's elements. To load it elsewhere, the range is cut into at most 2d - 1 boxes. A list of runs would have had one for
each row of a weight that is split by columns. The manifest's format is the same. Declared parts must cover their tensor and be equal or apart, so no norm counts an element twice.

**Names.** Megatron's checkpoints stack all layers in one tensor, of which a rank has several parts. The names here are those of the model without parallelism, so each has one part on a rank,
and an export needs no converter. The tests load every export into that model, and compare its loss.

**Expert biases.** The loads are taken, and zeroed, just before `finalize_model_grads`. Megatron then moves no bias, without a patch, and the commit does it with all groups' loads.

**Buckets.** One is passed on when the next one's reduction begins. A wait on a side stream would pass it on sooner, but with the one hardware queue that tensor parallelism asks for, it would
hold up the backward pass. This is reasoning: the fake GPU cannot time it.

**The release.** 0.16.1 is the last for Python 3.11, but it does not import under PyTorch 2.16, which has no `torch.jit.script`. So it is 0.21, and the tests give Python 3.11 the two things that it lacks.

**`pretrain()`.** Its loop is thousands of lines, and its set-up all-reduces the clock, which would restart a whole group at each fault. The example keeps the two functions that build the model, and no more.

**Results**, on the fake GPU. Two groups, ten steps and two kills in the backward pass, against plain Megatron with twice the data-parallel size.

| A group's layout | Largest difference of a weight |
|---|--:|
| One rank, bfloat16, LayerNorm; TP=2; TP=2 with bfloat16 and dropout | 0 |
| TP=2 at a width of 1,024, where 28 of 32 buckets left during the pass | 1.2e-7 |
| PP=2: tied; with a loss per token; interleaved, tied and with dropout | 1.2e-7 |
| DP=2, distributed optimizer, both overlaps, a width of 512, where 10 of 16 buckets left during the pass | 2.2e-7 |
| EP=2, four experts with biases, distributed optimizer, a loss per token | 1.1e-8 |
| TP=2 with PP=2; TP=2 with DP=2 and the distributed optimizer; both in bfloat16 | 0 |
| PP=2, DP=2, tied, distributed optimizer | 1.2e-7 |
| A frozen weight and timers: EP=2 with an auxiliary loss; interleaved PP=2 with DP=2 and aligned collectives | 1.2e-7 |
| TP=2, DP=2, distributed optimizer, through a blackout, a rewind, and the store to TP=1 and back | 1.2e-7 |

**Not measured.** A step's cost against plain Megatron's. Megatron does not start on CPUs, and the fake GPU says nothing about speed.
