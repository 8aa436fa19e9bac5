# A repeat finds an epoch's lists empty

Ids: saves-f3, saves-f4 and saves-f5, all found in an attack on [the takeover](an-evaluation-dies-with-its-process.md).

**How it showed.** A LightningModule collected its losses in a list, and its `on_train_epoch_end` logged their mean and emptied it. The main process died at the end of an epoch.
The next one ranked that epoch's checkpoint by one batch of the next epoch (saves-f4). If `on_train_batch_end` filled the list, the hook raised, and a run of two groups needed a restore (saves-f5).
Under Hugging Face, a step that had logged its loss lost its evaluation and its save if a replay computed it again (saves-f3).

**Cause.** The next main group has called that hook once already. And a replay's body counted as having had the step, though it does nothing for a step that the records name.

**Fix.** In a repeat, what `on_train_epoch_end` has logged the first time stands. If a script's hook for the end of an epoch raises there and has changed nothing, the exception is logged and the saves go on, without the metrics of earlier epochs.
A replay of the step that the records end with leaves the takeover due.

**Tests.** `test_a_repeat_ranks_an_epoch_by_what_its_end_has_logged_the_first_time`, `test_an_epochs_end_that_raises_in_a_repeat_ends_no_process` and `test_an_evaluation_is_finished_after_a_replay_that_computes_its_step`.

**Cost.** The loggers miss those values. A sharded group still ends on such an exception, because its other ranks could be waiting in a collective. That counts as a second loss during the repeat.

**Attack.** Only by its author. A new process whose hook had raised would have ranked the checkpoint by the records' value from the epoch before, which the first test now has. The case of saves-f5 ran again with real processes.
