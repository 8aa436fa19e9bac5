# Rank zero's work in a start hook is dropped

Ids: 9c8-trainers-10. Found by the independent test of the trainers.

**How it showed.** Files that `setup`, `on_train_start` or `on_train_begin` wrote on rank zero were never written, or had the weights of a later step.

**Cause.** The leader names a main group only with a step, so no process was rank zero in those hooks. Outside training, all were.

**Fix.** A process asks for the run's status when it builds its trainer. If no step has committed, and it has or may get the first slot, it tries a lock in the trainer's folder.
The holder is the main process until it trains, or until another has claimed the records. Its start hooks are not called again. A distributed checkpoint waits for the first batch, because a new rank must repeat the collectives of its group's set-up.

Three other ways were dropped on reading. A claim in the folder alone cannot tell a new run from an old one, since a process learns the run's id only when it joins. Joining before the hooks would give slots to hosts that are not warm.
A file in place of the lock would outlive a holder that dies before the first step.

**Tests.** `test_start_hooks_write_once_and_a_new_process_keeps_the_metrics` and `test_one_process_is_main_at_the_start_until_another_has_a_step`, in `test_trainer_files.py`.

**Cost.** One `spareline status` for each process. Unless the launcher deals out the slots, the others wait for up to 30 s, once in a run, so that the holder joins first.
If the holder dies in a start hook and a spare begins the run, that hook's files are not written.
