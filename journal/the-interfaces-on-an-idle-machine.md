# The interfaces on an idle machine

2027-01-08

**The problem.** The interfaces had been timed only [on a busy machine](the-tail-of-the-exchange.md#each-interface-against-its-plain-form). Their target is 1.03.

## The figures

`benchmarks/interfaces/compare.py --steps 14 --turns 1` at 8c44ce7e, three times. Each run has ten timed steps, one with an evaluation, and its weights were checked.
All six interfaces ran at once beside `link-bound`, each on four of 32 EPYC cores, and they shared one disk. These are ratios of the mean steps.

| | Small: 8 MB of gradient, 0.5 s | Large: 196 MB, 1.7 s |
|---|---|---|
| `run.train` | 1.124, 1.049, 1.137 | 1.79, 1.55, 1.40 |
| `run.batches` | 1.098, 1.121, 0.994 | 1.65, 1.30, 1.51 |
| A stream | 1.066, 1.131, 1.035 | 1.69, 1.65, 1.71 |
| Hugging Face | 1.011, 1.184, 1.115 | 1.94, 1.78, 1.68 |
| Lightning | 1.037, 0.973, 1.134 | 2.10, 1.89, 1.64 |
| torchtitan, with its own models | 0.816, 0.734, 0.922 | 0.99, 1.15, 1.47 |

**The small model misses the target, in much noise.** Plain PyTorch's own steps took 400 to 780 ms. On a busy machine and in a debug build, the loop's thread took 12 to 20 ms between two passes of `run.train`, against 4 to 9.
A profile showed no large part in that. Why torchtitan is faster than its plain form was not traced.

**The large model probably timed the disk.** Running the jobs side by side was a mistake: their workers stored over 2 GB of sums for each step. In the later steps, most jobs went from about 2 s to over 4, and the step with the evaluation, which waits for its own sum, took up to 9.5 s.
That fits a disk of about 550 MB/s. No run with one job, or without stored sums, has confirmed it.

## Lightning's hook

The integration gave every optimizer a hook, in which Lightning clipped, and any hook rules out the prepared update. On the busy machine the large model's update took 165 ms, against 65 under Hugging Face.

| Option | |
|---|---|
| `Run(clip_norm=...)` | The logs of existing runs have no norm, so a replay of their steps would not clip. |
| Call the hook, and then the prepared update | A hook may write anything, so the digests could not share the update's pass. |
| The run clips by a norm that it does not log. **Taken.** | The same bits and the same log as before. |

The hook stays if the script has code that sees the gradient, clips by value, or shards its model. It also stays if a clipping script's optimizer orders the parameters otherwise than its model, as groups for weight decay do:
the norm's last bits would differ. **The gain was not timed.** The update now takes the path of Hugging Face's, so we expect those 100 ms.

## `link-bound` has not become slower

Its median step seemed to have risen since fcbdf770. Both commits in turns, with `steps.py --steps 12 --turns 1 --phases`, beside the jobs above:

| | Ratio of the means | Of the medians | The exchange, ms |
|---|---|---|---|
| fcbdf770 | 1.101, 1.103, 1.123 | 1.048, 1.063, 1.080 | 722, 711, 737 |
| 8c44ce7e | 1.102, 1.103, 1.103 | 1.132, 1.071, 1.107 | 745, 751, 745 |

The throughput is the same: the exchange takes about 25 ms more, and the update 15 less. In one run all five steps from 10 to 14 waited 130 to 180 ms longer for their exchange.
So the median has probably risen because a save's second copy is now spread over several steps. Nothing was changed.

## Not done

A count of the objects that lead to full garbage collections ran out of time on a busy machine. Saves, `launch-bound` and `short` are as they were.

## Why Lightning has its hook again

The change to Lightning, commit ce839dd1, was reverted. A reviewer patched clipping into the precision plugin, and then into `LightningModule` itself. Both scripts got wrong weights without an error, because the search for gradient hooks sees only overrides. The gain had not been timed.
