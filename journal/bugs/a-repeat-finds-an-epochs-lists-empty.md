# A repeat finds an epoch's lists empty

Ids: saves-f3 to saves-f5, found in an attack on [the takeover](an-evaluation-dies-with-its-process.md), and saves-f6, saves-f7 and saves-f8, found in their fixes. The last was closed by [a later rule](../what-follows-a-step-is-owed.md).

**How it showed.** A LightningModule collected its losses in a list, and its `on_train_epoch_end` logged their mean and emptied it. The main process died at the end of an epoch.
The next one ranked that epoch's checkpoint by one batch of the next epoch (saves-f4). If `on_train_batch_end` filled the list, the hook raised, and a run of two groups needed a restore (saves-f5).
Under Hugging Face, a step that had logged its loss lost its evaluation and its save if a replay computed it again (saves-f3).
After the first fix, a group that had just joined still ranked the checkpoint by what its hook logged in the repeat (saves-f6).
And the last step, which is made up for in another place, had neither fix: a hook that raised there failed the job (saves-f7).

**Cause.** The next main group has called that hook once already. And a replay's body counted as having had the step, though it does nothing for a step that the records name.

**Fix.** In a repeat, what `on_train_epoch_end` has logged the first time stands, and nothing that it logs now counts. Without a first time, the metric is missing. If a script's hook for the end of an epoch raises there and has changed nothing, the exception is logged and the saves go on, without the metrics of earlier epochs.
A replay of the step that the records end with leaves the takeover due. The last step follows the same rules.

**Tests.** `test_a_repeat_ranks_an_epoch_by_that_epochs_own_values`, `test_an_epochs_end_that_raises_in_a_repeat_ends_no_process` and `test_an_evaluation_is_finished_after_a_replay_that_computes_its_step`.

**Cost.** The loggers miss those values. A group that has just joined saves no checkpoint for a callback that monitors such a metric, even if the hook would have computed it from the weights alone.

**Still open (saves-f8).** The repeat empties a list that already has the next step's values, and a validation hook that reads it sees only those. The list is the script's own, and may be anywhere, so it cannot be set aside.
The repeat cannot come before that pass either, since a group learns only from the commit that it is the main one.
A sharded group still ends on an exception, because its other ranks could be waiting in a collective. That counts as a second loss during the repeat.
A test of it was expected to fail.

**Attack.** A second reader read the first three fixes, and found saves-f7. The first two tests now also have a new process and the last step, and failed so before the fixes for saves-f6 and saves-f7.
Their author attacked those two in one process. Another reader read them for correct scripts that they harm, found none, and ran only those two tests again. Outside a repeat or a last step that is made up for, what a hook logs is passed on as before.
The first author found that a new process whose hook had raised would have ranked the checkpoint by the records' value from the epoch before, which the first test now has. The case of saves-f5 ran again with real processes.
