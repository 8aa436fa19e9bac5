# A new main process lacks what `setup` has opened

The project had listed it as a known issue.

**How it showed.** A Lightning callback opened its log in `setup`, on rank zero. The next main process raised an `AttributeError` at its first write.

**Cause.** Only `on_fit_start` and `on_train_start` were repeated there.

**Fix.** So is a `setup` that asks for the rank, and assigns an attribute that its owner lacks in this process. Any other is left alone, since it may rewrite data that the groups are reading.

In a sharded group, rank zero repeats it alone. Barriers and `strategy.broadcast` do nothing then, and any other collective raises before it is sent.

**Left.** Such a `setup` ends at that collective, with a message in the log.

**Test.** `test_a_new_main_process_has_what_setup_opens_on_rank_zero`.

**Cost.** Such a `setup` runs once more in each new main process.
