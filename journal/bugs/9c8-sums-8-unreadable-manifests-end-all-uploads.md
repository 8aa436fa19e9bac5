# Two unreadable manifests end all uploads

Ids: 9c8-sums-8. Found by the independent test of the gradient log and the restores.

**How it showed.** A look at the two newest manifests gave an error, while the store took writes. No checkpoint reached it again, so those two stayed the newest.

**Cause.** Each job first checks that the store shows one of the run's checkpoints. That check took two errors for an outage.

**Fix.** After an error it reads the run's record, and lists the run's folder. If both work and the checkpoint is listed, the store is there, however many manifests cannot be read.

**Tests.** `unreadable_manifests_are_an_outage_only_if_the_record_is_unreadable_too`.

**Cost.** Three more requests for a check while the newest manifest cannot be read.
