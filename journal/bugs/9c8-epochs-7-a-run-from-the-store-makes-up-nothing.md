# A run from the store does not make up what its origin has missed

Id: 9c8-epochs-7. Found by the independent test of epochs.

**How it showed.** A worker was killed, the run was stopped, and a new one from its store finished the epoch without that group's last samples.

**Cause.** What is missing followed from the step log, which begins anew.

**Fix.** A host that reads the origin works out how far each group is behind, in the new shape and through a chain of runs (`data/missed.py`). It reports that, and the leader logs it before step 1. It counts like the run's own absences, and at a stream's end too.

**Tests.** `test_a_run_from_the_store_makes_up_what_its_origin_has_missed`, `test_the_last_run_of_a_chain_knows_what_the_epoch_lacks`, `what_the_origin_has_missed_is_made_up`.

**Cost.** A field in reports, and an entry in the log. In another shape the rest is rounded up to whole batches of a group, so a few samples may come twice. Shards of a stream that become one group make up only what all of them have missed.

**What stays.** A run that an earlier version has begun from a store makes up only its own.

**A second bug.** If a run had begun its data anew, the second run after it in a chain took the steps before that for missed ones. A checkpoint now notes how many updates came before the data, outside the digest. `test_the_steps_before_a_chains_data_began_are_not_made_up` shows it. A chain with an earlier version's checkpoint in between lacks that note.

**Not taken.** The command that reads the manifest could count them, but only the script knows its data-parallel ranks and its batch size.
