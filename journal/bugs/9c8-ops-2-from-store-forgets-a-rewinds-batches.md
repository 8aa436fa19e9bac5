# `--from-store` trains the batches that a rewind has skipped

Ids: 9c8-ops-2 and 9c8-data-5. Found by the independent tests of the operator's tools and of the data.

**How it showed.** After a rewind and a stop, a new run from the store trained the abandoned steps' samples, and came to the abandoned weights bit for bit.

**Cause.** The place in the data came from the target's manifest, which is older than the rewind.

**Fix.** The run's record in the store has the data's position after each rewind, resizes included. A new run notes in its origin which rewind led back to its checkpoint, and goes on from that position.
A later rewind of the old run therefore does not move it.

**Rejected.** Saving the state again under the rewind's step. A stopped run can be rewound, and has no host to save it.

**Tests.** `test_from_rewound_store.py`.

**Cost.** The log's format and the protocol change. An earlier version's record lacks the positions. `--from-store` then refuses the rewind's target, unless `--from-step` names it or the old run's coordinators have written the record again.
