# Loads that are not exact

**Problem.** Megatron's scheduler adds the saved count to its own in `load_state_dict`. That is right in a new process, so kills and blackouts passed. After a rewind every host loaded the
checkpoint, got another digest, dropped it and loaded it again. The status said "100% done" for as long as anybody watched, and no log had a line about it.

## Naming the entry

| When to check | Finds | Cost |
|---|---|---|
| Load each entry's own state when the `Run` is made | Not this case: adding zero is exact. | |
| **Read each entry back after a load** | Every inexact load, but only at the first restore into a live process, which may be weeks in. | One `state_dict` for each load |
| **Load an entry's own state once, after it has first changed** | A load that adds, in the first step. Not one that leaves something out. | One more `load_state_dict` in each process |
| Load the initial state and then the present one | Both kinds, in the first step | It would call `load_state_dict` with placeholders, such as `None`, that no checkpoint has. |
| Try it on a copy | | A deep copy takes the optimizer and the model along. |

The two in bold are built. The early one is only for the script's own classes, and for entries without large tensors, which it would have to copy.

## Ending the loop

A load can miss its digest for reasons that no entry shows, such as a hook that changes a weight. Each shard has passed its checksum by then, so a corrupt copy never gets this far, and another is fetched as before.
What is left is the machine or the script. A host logs each failure, and the status names it. After three it reports itself as corrupt, which gives its slot to a spare.
The run halts once one rank has failed on two machines, or on two hosts of the only machine, and no other host has that rank or is still loading it.

Halting after a number of failures was rejected, because one bad host fails as often as it likes. An older checkpoint is not tried: it would be loaded by the same script.
A host that fails alone and has no spare keeps trying, with the warning in the status.

The counts are in the hosts' reports, so a change of leader loses none.

## What a review found

- **The early load changed a healthy run.** A schedule whose load applies its value to the model had it applied one step early. With an attribute or a rate that is a tensor, the run ended with other weights than plain PyTorch, and status 0.
  With a buffer it was refused for a change that the loop had not made. All three are put back now. A load that writes to a parameter is not undone, and would fail in a restore too.
- **An entry that follows from the weights was refused** in a restore, because it was read back before the later shards had brought them. The verdict now waits for the whole state, and passes over an entry that has changed meanwhile.
