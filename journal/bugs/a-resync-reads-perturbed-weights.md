# A resync reads perturbed weights

Ids: scripts-14.

**How it showed.** Each pass perturbed the weights and put them back, as SAM does. A lost group missed all remaining steps beside a ready spare, and saves failed their digests.

**Cause.** A snapshot reads the live tensors on another thread while the script runs. It got the perturbed weights, failed its digest, and was taken again in the same way.

**Fix.** Before each update, a host compares the digest of every snapshot that it has given with that of the same chunk now. Once one has differed, its snapshots begin only while the script
waits for the run, and the script goes on only when they have ended (`quiet_snapshots.py`). The host logs why. The other groups wait for it as they do for an evaluation.

**Tests.** `test_quiet_snapshots.py`, and the case `scripts/perturbed-weights`.

**Cost.** Every host digests a chunk once more for each snapshot of it. In such a script, each process may spoil one save or one resync, and its later snapshots no longer overlap its passes.

**Attack.** Somebody else wrote the tests. A third ran the script with a save in every second step and evaluations of 3 s that swap the weights, through four kills, two saves on request and a blackout.
Every group returned, the stop saved and the audit passed. The kills were not aimed at a waiting snapshot.
