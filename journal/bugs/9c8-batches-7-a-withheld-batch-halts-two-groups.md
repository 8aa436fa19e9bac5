# A withheld batch halts a run with two live groups

Ids: 9c8-batches-7. Found by the slow tests. It was a regression of the fix of 9c8-K48.

**How it showed.** With a constant or balanced global batch, one of three groups was paused, and its batch ended the processes of the others. One host tried it again and again, until the run halted for a script that keeps raising. The batch used to be skipped.

**Cause.** Only the batch's own group and those that had failed on it could take it. Its own group was away, so no second machine ever tried it.

**Fix.** Once it has failed again after a control, it goes to a group on other machines. That still happens only while another group has the state.

**Tests.** The `fatal` cases of `test_an_absent_groups_bad_batch_is_the_only_one_skipped`.

**Cost.** Such a skip takes three starts of a process.
