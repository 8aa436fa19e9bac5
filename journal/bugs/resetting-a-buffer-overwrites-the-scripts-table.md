# Resetting a buffer overwrites the script's table

Ids: scripts-1.

**How it showed.** After `model.temperature = table[epoch]`, a run without any fault ended with status 0 and weights that were off by 0.35.
A tensor that one module had registered as two buffers gave wrong weights after a kill.

**Cause.** `Buffers` copied the committed value into whatever tensor was bound at the time, which was a view of the table. Loading a dict
of `state` did the same to its tensors, lists and dicts. `named_buffers` lists a tensor once, so the second buffer was not saved.

**Fix.** Spareline writes only into a tensor that it has made, or into the one that a place began with, and into that only until the script is
known to assign to the place. From then on it binds a copy. Shards note those places, outside the digest, so that a new host does not write
into its own first tensor either. Replacing every buffer at the start was no option: scripts keep lists of buffers, as for an average.
`param_groups` are loaded by the same rule, so a rate in a tensor stays the script's tensor.

**Tests.** The scripts with tables in `python/tests/test_state.py`, `OneTensorRegisteredTwice` and `RateInATensor`.

**Cost.** A buffer that the script assigns to costs a comparison and a copy in each step. An earlier run of a model with one tensor under two
names in one module is refused, and goes on by `--from-store`.

**Attack.** A table that `on_step` leaves and returns to held. A replay of the first assignment, and a frozen parameter with `data` from a table, gave wrong weights, and [are fixed](a-restore-separates-what-shared-memory.md).
