# A global batch that faults do not change

While a group was out, each step went without its batch. That hardly moves a loss, but no two runs were alike, so a lab could not compare a run
with its twin. The only remedy was `min_groups = groups`, which projected 89.9%, below a quick restart's 92.3%.

## The account of the data

We first meant to replace each group's count of batches by one cursor over micro-batches. That would have changed the order of stored runs, and a
stream's shard cannot follow a cursor. It was not needed either. If every step uses a batch of every group, nobody is ever behind. Skips, resizes,
rollbacks, manifests and `--from-store` then stay as they are, and all that is new is who computes what.

A step has one gradient, a *part*, for each of a set of groups that is fixed when it begins. The micro-batches of the other groups are laid end to end
and cut into one length for each part. A part whose group is absent goes whole to a *stand-in*. `"constant"` takes all groups as that set,
`"balanced"` those that are present, and a replay those of the log. The coordinators never learn how many micro-batches a batch has.

## The two forms

`benchmarks/global_batch/compare.py time`: 9 groups on three shared CPU cores, and 16 micro-batches that each sleep until 0.1 s is up. Medians of 8 steps.

| `global_batch` | All groups | One out | Two out | The step in which a group freezes |
|---|--:|--:|--:|--:|
| elastic | 1.71 s | 1.69 s | 1.68 s | 1.73 s |
| constant | 1.75 s | 3.28 s | 3.32 s | 3.28 s |
| balanced | 1.70 s | 1.88 s | 2.18 s | 3.30 s |

So a balanced step grows by 2 and by 5 micro-batches, which is 16/8 and 32/7 rounded up, and by nothing else. The planner uses that rule.
At 48 groups with 16 micro-batches and 40 faults a day:

| `global_batch` | Goodput | Cost | Of which uneven shares | With a domain's own spares only |
|---|--:|--:|--:|--:|
| elastic | 96.57% | | | 92.55% |
| constant | 93.89% | 2.68 | 2.63 | 53.96% |
| balanced | 96.26% | 0.31 | 0.20 | 89.97% |

The planner leaves out a stand-in's copy of its first gradient to host memory, and any seek in a stream. Nothing was timed on a GPU.

`compare.py loss` trains a small GPT for 300 steps on 4 groups, with and without three kills ([the plot](../docs/images/global-batch.svg)):

| `global_batch` | Samples | The largest difference of a loss | Of a weight |
|---|--:|--:|--:|
| elastic | 8,112 of 9,600 | 0.35 | 0.27 |
| constant | 9,600 | 0 | 0 |
| balanced | 9,600 | 4.8e-7 | 0.028 |

The 0.028 looked like a bug. In a run of 80 steps, all weights agreed within 4e-7 but the bias of the attention's keys. Its true gradient is zero, and Adam turns the
rounding into whole steps.

Both forms stay. Whole batches need nothing of the script and keep every bit. Micro-batches cost a ninth as much. Elastic stays the default, because it
is the fastest, and because no step of it waits for a bad batch or for a seek.

## What we decided against

- **A second pass for the borrowed micro-batches.** The first gradient would have to move to host memory, and no exchange could overlap either pass.
  In the group's own pass they cost only their arithmetic.
- **Sharing out again in mid-step.** The survivors' passes have begun, so each would need that second pass. One stand-in costs one pass for each fault, 0.12% in all.
- **Weighing the groups without `divide_by`.** A script may divide by 16 or by the list's length, and the two need different factors. We cannot tell which it does.
- **Counting `Commit.samples` in the sum.** More floats would have made the stored sums of existing runs unreadable. The count goes through the log.

## What went wrong

- A replay dealt absent batches by a formula, so each change of participants restarted all groups. A live step must keep its gradients. The deal is now in the run state, and is only added to.
- A trial saves nothing if a stand-in must compute the returning group's batch. Without trials, though, a host that was late in every step was excused in each, because the commit
  that should have blamed it also let it back in. Two of 1,200 simulated runs found that.
- Dividing a stand-in's time by its passes hid a long batch, and a sound host was blamed.
- A part with pieces does not show which batch is bad, so such a step falls back to whole batches. At first a restore forgot that. A sample that raised in a `for` loop ended all
  groups, was shared out again, and halted the run.
- We doubled the deadline of parts with pieces, since one may be twice as long as another. A hang then cost over 30 s. The possible difference now counts against the margin.

## Ramps and mixtures

A stream's `microbatches` takes the same [schedule](a-schedule-of-batch-sizes.md) as `indices`, and the same history refuses an edit of its past. A size of 0 lets a dataset
enter or leave a mixture. For a change at one step, the script passes a function for each first step. Reading `run.current_step` in one function is not enough:
a batch that has loaded too late for its step is kept for a later one, and Spareline could not tell that it is out of date.
