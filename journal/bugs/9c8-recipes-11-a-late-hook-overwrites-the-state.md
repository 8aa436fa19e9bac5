# A late start of an epoch overwrites a saved attribute

Ids: 9c8-recipes-11. Found by the independent test of the clients and connectors.

**How it showed.** A hook reset a penalty in each epoch, and commits decayed it. After a resume, the rest of the epoch began at the first value again.

**Cause.** A new process ran the hook after it had loaded the state, and nothing said which of the two values was newer.

**Fix.** A note in the shard, outside the digest, has the latest update that changed each attribute. After a late hook, those of later updates are put back. To put back what the process had before the hook failed: an attribute that an update has returned to its first value is in no shard. The watch of variables had refused such a return, and now accepts it.

**Test.** `test_an_attribute_keeps_what_later_commits_have_made_of_it`.

**Cost, and what stays.** Checkpoints of earlier versions lack the note. A replay still runs no such hook, so a commit that reads its value needs `@at_commit` on both. Under Lightning, the warm-up still resets a value from the first epoch's start if `on_before_optimizer_step` changes it in step 1. That variant of the test is expected to fail: to keep what the first pass has set would also keep a pass's own counts.
