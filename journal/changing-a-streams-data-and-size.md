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

## Another size

`spareline resize` deals batch positions in turn, so after a resize each group would hop between shards in every step, and every host would read all of them.
Dealing whole shards instead needs a new rule in the run state, and in the stand-ins and the checks that go by it. That is not built.

A run `--from-store` can deal them anew without the coordinators. With `Stream(shards=N)`, a rank's loader is a list of readers, one for each shard, and each is the reader that a rank of its own would have.
So an existing run's shards keep their samples and their seeds. The hosts that build step 0 seek to each shard's last place once, and make those places the origins of the new run.
The same step lets such a run have another number of micro-batches. It costs a stop and a start.
