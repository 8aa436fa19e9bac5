# After `accept-loss` the log listed checkpoints that were gone

Ids: known-47.

**How it showed.** Coordinators came back with a backup, and the operator accepted the loss. `checkpoint list` showed checkpoints that the lost commits had retired.

**Cause.** Files are removed only after the log has said so, and that entry was among the lost ones.

**Fix.** The entry that accepts a loss labels every checkpoint as unseen in its tiers. Hosts look for each, and an entry takes the label off. One that the store lacks no longer counts as durable. `checkpoint list` leaves out a tier with the label unless it finds the manifest itself, and the status warns.
Nothing is dropped, because a checkpoint that seems to be gone may be on a host that is away.

**Tests.** `after_accept_loss_no_checkpoint_is_listed_that_the_lost_commits_removed` was an expected failure. `after_an_accepted_loss_a_tier_counts_again_once_hosts_have_seen_the_checkpoint_there` is new.
The simulator now demands that a checkpoint from before an accepted loss has its files or the label. It still lets the `Complete` entry of an old log commit, since no leader can know that it was never confirmed.

**Cost.** A field in the catalog and a log entry. Until hosts run, a checkpoint that is only on their disks is named on stderr and not in the list.

**Attack.** A second reader only read it, and found nothing. The labels are in the log, so a new leader goes on looking. A stop and `save --durable` have hosts look at the store whatever the label says.
