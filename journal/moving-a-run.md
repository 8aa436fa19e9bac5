# Moving a run in and out

## The problem

A lab tries Spareline on a run in progress, and only with a way back. A torchtitan checkpoint gave only its weights, and neither torchtitan nor Megatron could load what Spareline wrote.

## Where the loaded loaders' states live

| Option | Verdict |
|---|---|
| Read each shard up to batch `step` | It is what `start_step` does. It takes as long as the earlier run's loading, and is wrong after any change of the batch or the data. |
| Let `build(shard)` load the state | No new code. But the probes open shards of another count, and a run `--from-store` without the option would read from the data's beginning until its first resume point. |
| Make the states the first resume points | Points are a cache. A check of an earlier batch, or a state that does not resume exactly, falls back to the epoch's beginning, which would then be the wrong place. |
| A third kind of point, the origin, which replaces its epoch's beginning | Chosen. It travels with every checkpoint and transfer, and `--from-store` takes it along. Only the hosts that build step 0 read the checkpoint's loaders. |

## Who writes the trainer's checkpoint

| Option | Verdict |
|---|---|
| The main group, on request | It stalls a group for a whole synchronous save, can give only the present step, and would still have to seek in all other groups' shards. |
| Every group sends its loaders' states with each checkpoint | A converter would need no recipe. But a shuffle buffer's state has no bound, and existing checkpoints would not convert. |
| A separate process, from the export | Chosen. It works for any checkpoint, and costs the run only the export's reads. |

For torchtitan that process needs no GPU, since its checkpoint is a flat dictionary of whole tensors. Megatron's stacks layers, and cuts its optimizer by buckets, so a plain Megatron job loads the export and saves it.

The export lacked the place in the data, which is in the manifest and not in the shards. A live run's newest checkpoint may have no manifest yet, so the leader answers for it.

## Shards at different places

The plan was to refuse such an export for both trainers. But torchtitan saves a state for each rank's loader, which expresses it exactly, so only Megatron needs `accept_repeats`.
It goes on from the group that is furthest behind, because a repeat can be counted and accepted, while a sample that is left out would never be trained on.

## torchtitan's other checkpointer

Muse Spark's three recipes have a `TorchCheckpointingManager` and ask for a full last checkpoint, and both were refused.
That manager now loads, but does not save: its barrier needs the default process group's store, which proxies do not share. The last checkpoint is `CheckpointManager`'s.
It has all but the loaders, since the main group knows only its own place in the data. Plain torchtitan then fails on the missing key, and does not begin the data anew in silence.
The first run that moved in from it took its first update at the warm-up's first rate, 0.0002 for 0.0008. When that library loads into another layout, it leaves out all that is no tensor, also in plain torchtitan. The rates now come from the loaded schedule.

## What cannot move out

A user's case loads the whole of a two-group run into plain torchtitan with one rank, from `convert dcp`. Its weights now load: the converter gives each tensor a second name, and stores it once.
The whole state cannot. torchtitan's loader refuses any state of another data-parallel size, its own included, and no state of one loader stands for the places of two.
A made-up state would repeat samples without a word. `convert torchtitan` with two ranks is the way, or `exclude_from_loading=["dataloader"]` with one.

## What nearly went wrong

- The natural target of a conversion is `checkpointer.folder`, from whose newest step every new process of the live run would then have built another step 0. A converted folder has the run's id, and that run passes over it.
- torchtitan loads the first layers of a deeper model without a word. The names in the checkpoint are now compared with those of the whole model.
- A pipeline's stages have different `param_groups` under one name, of which the export kept the first.
- Without Transformer Engine, Megatron cannot load its own distributed optimizer. The tests patch that in plain Megatron and under Spareline alike.

## The result

Each test moves a plain run in, kills a host, cuts the power, exports while training, and resumes the plain trainer, beside a plain run that never moved.
