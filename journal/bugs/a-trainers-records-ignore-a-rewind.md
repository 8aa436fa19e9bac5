# A trainer's records ignore a rewind

Ids: DATA-9, DATA-24.

**How it showed.** After a rewind, Hugging Face loaded a model with the loss 81 under an abandoned step's score of 0. A run that had once stopped early stopped again after one step.
A new Lightning host crashed at a last step inside an epoch, because `EarlyStopping` found no metric.

**Cause.** The records held one state, knew no rewinds, kept an early stop as if it were a count, and lacked Lightning's `callback_metrics`.

**Fix.** The run's state lists the rewinds that led to it (`integrations/branch.py`), and the records of each step that has evaluated or saved are kept. A process that finds records of
another branch takes the latest of its own, and moves the other branch's checkpoints to `_abandoned`. An early stop is only in the run's log, so reopening the run ends it.
The records have the metrics, and a host that still lacks one skips the callbacks that need it.

**Tests.** `python/tests/test_trainer_records.py`, `test_trainer_changes.py`, and the cases `hf-rewind-overwrites-the-best-model`, `hf-early-stop-is-for-ever` and `lightning-new-host-lacks-the-metric`.

**Cost.** One small file for each evaluation or save, and the disk space of abandoned checkpoints until somebody deletes them. Records of an earlier version name no files,
so a rewind to a step of that version forgets the best checkpoint.

**Attack.** Seven settings of `ModelCheckpoint`, among them `save_last="link"`, nested names and no version counter, left the same files as plain Lightning after a new host and after a rewind.
Both trainers went through a rewind and then the kill of a rank under FSDP2, Lightning with distributed checkpoints. The abandoned checkpoints were set aside, and Hugging Face had the plain trainer's weights and best checkpoint.
The tests of rewinds and of reopened runs fail with the earlier code. [Steps that are lost or diverge](a-trainers-records-keep-lost-steps.md) were not followed.
