# Beginning at the step of a loaded checkpoint

## The problem

A Megatron script that was started with `--load` at step 20 of 30 kept the weights and the late learning rate, but trained batches 0 to 29.
Plain Megatron trains batches 20 to 29. Nothing warned. A run knew of earlier updates only through `--from-store`.

## Options

| Option | Verdict |
|---|---|
| Refuse a loaded iteration | It ends the wrong result, but no lab could move a run in. |
| A setting, `--set start_step=20` | It needs the least code. But an unchanged command with `--load` would stay wrong, and the number would be given twice. |
| Add the offset in Python only | The manifests' count of updates would lack it, so a later `--from-store` would count from the wrong step. |
| The script reports it, and the log records it | Chosen. The log already counts an origin's updates, and the data already has a place to go on from. |

The logged value holds from the first commit on. So a stored run that loaded a checkpoint and counted from 1 resumes as it began.

## What failed

- The workers first reported the step once they had built step 0, and the leader looked only at participants. The first round was announced before
  the entry, so the first pass saw `current_step` 1 and the second 22. A test whose loss depends on the step showed it. A worker now reports when it is prepared, before it can take part.
- The place in the data was first set only in memory. A spare that copied the state, and a run from the store, began at batch 0 again. The losses differed by 1.4e-2 from Megatron's.

## The result

Two groups of two on the fake GPU, with a constant global batch, went on from Megatron's checkpoint of step 20 through a kill. Their ten losses were within 1e-6 of four plain ranks'.

A loader with `shuffle=True` is refused inside an epoch, because Spareline's order is not PyTorch's. A batch function is trusted with its own order.
torchtitan's full checkpoints, and the way back to either trainer, are not built.
