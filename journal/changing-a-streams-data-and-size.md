# Changing a stream's data, batch and size

## The problem

Under torchtitan every run reads a stream, whose mixture, tokens in a step and data-parallel size were frozen. The only way to a new mixture repeated 51% of the next documents.

## A new mixture

| Option | Verdict |
|---|---|
| Treat the loader as a setting, which `--new-settings` changes | The new script cannot build the old loader. A spare or a replay could then not read from the last resume point up to the change, or anything before it. |
| Have a stop save every shard's exact state | It gives the place at the change, but an absent group has no state to give, and a rewind to before the change still needs the old loader. |
| Phases in the script, by batch number | Chosen. A batch follows from its number as before, so replays, rewinds and spares need nothing new, and the log does not change. |

The checkpoints note the phases that have been read, as they note a ramp, so a phase cannot be moved into the past.
The price is that the script keeps its old phases, and that a group which has sat out changes later than the others.

Grain's mixture of map-style sources has one index, so new weights move the place in each source. Plain torchtitan repeated 26% of the documents in that way.
Shifting each source by a stored offset would make a state that plain torchtitan cannot load. The manual says to pack each source first, which gives each a place of its own.

## New weights without a phase

A user who edits a weight and resumes with `--new-settings` was still refused, and the advice for map-style sources came too late for a run that had begun.
The first option above had failed because the new script cannot build the old loader. For weights alone it can: they are numbers, and the log has every version of the settings.
So torchtitan's adapter makes a phase of each version. It begins at a batch that the log notes with the version, and that no group has passed.
At first that was the version's last step. But a skipped batch takes a group beyond it, and the phase then began among batches that had been trained on.

| How each source keeps its place | Verdict |
|---|---|
| Load Grain's one index, as plain torchtitan does | 27 of the next 103 documents had been trained on. |
| An iterator of our own, which switches when it loads a state of other weights | A packer's state is from before its last row, which it reads again. That row would be packed from other documents, so up to a row for each shard would be lost. Not built. |
| Stretches of indices, each with weights and a shift for each source, in the loader's state | Chosen. The loader loads the old state, which shows how far the packer has read, and a new stretch begins there. 0 of the next 57 documents had been trained on. |

The first-fit packer reads its open bins again only when it is asked for a row, so new weights packed them from other documents, and some were repeated. The loader now fills them before a stretch begins.

Plain torchtitan has no place for the shifts. So the converter counts the documents that would repeat, and writes the checkpoint only if the user accepts that number, as for Megatron.
A phase in the script still does what plain torchtitan does, because existing runs must keep their samples.

## Another size

With `Stream(shards=N)`, a rank's loader is a list of readers, one for each shard, and each is the reader that a rank of its own would have.
So an existing run's shards keep their samples and their seeds. At first only a run `--from-store` could deal them anew, which cost a stop. For `spareline resize`:

| Option | Verdict |
|---|---|
| Deal batch positions in turn, as for data with an index | It needs no new code. But from G to G' groups, each host has G / gcd loaders open and loads G' / gcd batches for each that it uses: 3 and 2 from 12 to 8, and 48 and 47 from 48 to 47. |
| Keep the lost groups in the run, and let stand-ins compute their batches | That is `"constant"` with a lower `min_groups`, and gives the same bits. From 48 to 47 it doubles the step, and it cannot grow. |
| Have each group hand its loaders' states over at the resize | The hall that is away has none to give, and a replay needs them again. |
| Work each shard's place out from the log | Chosen. The round lists how many batches each group has used between the resizes. A new owner seeks to where the earlier one has stopped, as a spare would, and takes the shards from there. |

The rule of [streams.md](streams.md) holds: the log alone decides the samples, and the resume points are a cache. Each point names its deal, so one from before a rollback cannot pass for a later one.
The points from before a resize stay until every group has a new one. Without them a host goes back through the earlier deals, which the tests do on purpose.
In `test_stream_resizes.py`, a new host's first batch after each of four resizes takes under 200 reads, however far the run has got.

A `BatchId` still goes by position, so seeds stay distinct and the leader's names for batches hold. Only the stream sees the new layout.

**Who keeps the global batch.** The first idea was a flag of `resize`. But a script that divides each micro-batch's loss by a fixed 4 would then silently train with 1.5 times its gradient.
Only a balanced run has been checked for that, so it alone gets more micro-batches.

**What it costs.** A rollback marks batches as spent by their position. After a resize a stream's positions are other samples, so the marks are dropped, and a rewind that would need them is refused.

Dropping the marks first trained samples twice: after a rollback, a rewind to the abandoned checkpoint, a resize and a second rollback to that rewind, 42 of 210.
Now the rewind's own step passes over the checkpoint's batches, so it needs no marks. Letting a resize wait until all marks are behind would wait for ever for an absent group.
