# Under other people's trainers

2027-01-01

Most people do not write a training loop. They give a model to the Hugging Face `Trainer` or to Lightning, and
Spareline refused both: they call `optimizer.step()`, clip their own gradient, and count steps themselves.

Replacing those calls is the easy part. The hard part is the callbacks. Both trainers assume that every process
sees every step exactly once. Under Spareline a spare has missed all earlier steps, a pass may be thrown away, and
a host that is catching up applies steps without a batch.

## Where should a hook run?

We weighed three designs by reading the trainers' own callbacks, and built only the last. So there are no
measurements of the first two.

| Design | What is wrong with it |
|---|---|
| Run every hook inside the commit, on every host | A host that is catching up has no batch and no outputs, so the usual `torch.stack(self.outputs)` fails there. It would have to evaluate too, and a sharded rank cannot do that alone. |
| Run hooks after the commit, and send the lowest group's callback states with the next gradient | The states would be part of the digest. They hold `eval_runtime`, elapsed time, and file names that depend on what is on the disk. The first replay after a blackout would halt the run. |
| Split hooks by what they change | Users must mark the hooks that change the model. |

So a hook that changes the model runs in the commit, and its state is the run's. Every other hook may only
observe, and we check that. What the observers know, such as the best checkpoint and the patience of early stopping,
goes to the next main process through a file beside the trainer's checkpoints. No update depends on that file, so
losing it costs logs and patience and never weights. The file also says which steps have been logged, so that a
replay does not evaluate or save them again.

The price is `ReduceLROnPlateau`, which feeds an evaluation back into the update. It is refused. It could be made to
work by sending the metric with the next gradient, but then a host that replays that step must evaluate first.

Hooks at the start of an epoch are a special case, because `if epoch == 3: unfreeze()` is so common. A host that
joins late runs them for every epoch that it has missed.

## Token counts

The `Trainer` divides a loss by `num_items_in_batch`, which under DDP is the count over all ranks. Groups do not meet
before the backward pass, so each knows only its own. We multiply the loss by the group's count before `backward`,
and pass that count as `divide_by`. Passing a count of 1 to the model looks simpler, but a model that ignores the
argument would then return a mean that is treated as a sum.

The test's samples have between 1 and 11 labels. With the weighting switched off, so that each group counts alike,
`lm_head.weight` ended 0.028 away from the plain trainer's in the test with a kill and a blackout.

## How close it comes

The largest difference in any weight from the plain trainer, in one process that follows the step log. One run
each, on CPUs, with transformers 5.27 and Lightning 2.6:

| Trainer | Faults | Steps compared | Difference |
|---|---|---|---|
| Hugging Face, 3 groups | A kill and a blackout | 35 | 1.2e-7 |
| Hugging Face, 2 groups of 2 with FSDP2 | A kill | 20 | 1.2e-7 |
| Lightning, 3 groups | A kill and a blackout | 38 | 6.0e-8 |
| Lightning, 2 groups of 2 with FSDP2 | A kill | 73 | 6.0e-8 |

## What we got wrong

- **Lightning dropped `sync_dist=True` without a word.** It does so unless the strategy has an attribute
  `is_distributed`. The weights matched the reference, but the logged loss was one group's, and up to 17% off.
- **The sanity check leaves an FSDP2 model gathered.** `Run` then saw parameters that the optimizer did not have, and
  refused the script with a misleading hint. Any script that evaluates before it trains could meet that, so `Run` now reshards first.
- **A kill after the last step left no model.** The run had ended cleanly, nobody was elected any more, and
  starting it again found nothing to do. The other processes now wait on a file lock, and one takes over.
- **Our first check of the weights under an EMA checked only the average**, because Lightning copies it into the
  model before a final checkpoint is written. Comparing the replicas showed that.

One danger we saw by reading. `WeightAveraging` validates by copying the average into the model's tensors, while
Spareline's checkpoints and resyncs read those tensors from another thread. Under Spareline it exchanges the tensors
instead of their contents.

## Reproduce

```sh
pytest python/tests/test_huggingface.py python/tests/test_lightning.py
```
