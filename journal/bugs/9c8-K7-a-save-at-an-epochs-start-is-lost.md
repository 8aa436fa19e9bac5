# A save at an epoch's start is lost with its main group

Id: a part of 9c8-K7. The project had listed it as a known issue.

**How it showed.** The main process died in `on_epoch_begin` or `on_train_epoch_start`, and nobody made that hook's save.

**Cause.** The hook runs in the next pass, after the owner had reported its step as finished. The other groups had then called it as ordinary ranks.

**Fix.** The owner reports an epoch's last step only once it has begun the next epoch, or has failed to begin that pass. The others wait for that report as before. A group that is given the step takes the records, and begins the epoch as the main one.
Such a save no longer marks the step's work as unfinished, which would have repeated its validation.

**Rejected.** Calling the hook at the end of the step's own work. A takeover restores the modes, so it would undo an unfreezing.

**Tests.** The last two of `test_trainer_repeats.py`.

**Cost.** With such a hook, the other groups begin an epoch later by the main group's hook and the load of its batch.
