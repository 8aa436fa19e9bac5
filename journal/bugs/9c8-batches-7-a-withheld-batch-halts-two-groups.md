# A withheld batch halts a run with two live groups

Ids: 9c8-batches-7. Found by the slow tests. It is open, and a regression of the fix of 9c8-K48.

**How it showed.** With a constant or balanced global batch, one of three groups was paused, and its batch ended the processes of the others. One host tried it again and again, until the run halted for a script that keeps raising. The batch used to be skipped.

**Cause.** By reading, the other group is kept from the batch so that it keeps the state. No second machine then fails on it after a control, as a skip demands.

**Fix.** None has been tried. The earlier fix stays, because without it sound batches were skipped. This halt loses nothing.

**Tests.** The `fatal` cases of `test_an_absent_groups_bad_batch_is_the_only_one_skipped` are expected failures.
