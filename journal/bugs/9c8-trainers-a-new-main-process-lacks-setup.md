# A new main process lacks what `setup` has opened

The project had listed it as a known issue.

**How it showed.** A Lightning callback opened its log in `setup`, on rank zero. The next main process raised an `AttributeError` at its first write.

**Cause.** Only `on_fit_start` and `on_train_start` were repeated there.

**Fix.** So is a `setup` that asks for the rank, and assigns an attribute that its owner lacks in this process. Any other is left alone, since it may rewrite data that the groups are reading.

**Left.** A sharded model's `setup` is not repeated, since it may communicate.

**Test.** `test_a_new_main_process_has_what_setup_opens_on_rank_zero`.

**Cost.** Such a `setup` runs once more in each new main process.
