# The rule for stores harms correct runs

Ids: sec-f6, sec-f7, sec-f8. All came with [the rule for stores](a-reader-takes-a-strangers-store.md).

**How it showed.** A run whose store everyone may write to, which an earlier release accepted, was resumed by `spareline run` and by the Slurm script. It trained to its end with nothing in the store, and only then exited 1 (sec-f6).
A volume that was mounted below a public folder could not be unmounted while a run had its store there: "target is busy" (sec-f7).
After an open store had been closed, as the refusal advises, one odd name that a stranger had left in it failed its listing (sec-f8).

**Cause.** Only a new run's store was checked at the start. A process kept a store's descriptor until it ended. The listing that bears odd names had gone with the other special cases for mode 1777.

**Fix.** `spareline run` and the Slurm script refuse to resume a run whose store is refused for its mode. They warn of any other refusal, because a stranger who takes a removed store's name must not stop the run.
`spareline launch` always only warns, because its run may be training. The last user of a store's descriptor points it at `/dev/null`, so its number still goes to no other folder. Every folder's runs are listed by name alone.

**Tests.** `test_a_job_does_not_resume_a_run_whose_store_all_may_write_to`, `test_a_local_run_does_not_resume_while_all_may_write_to_its_store`, `a_store_below_a_public_folder_is_let_go_by_its_last_user`,
`test_a_closed_run_of_a_stranger_keeps_nobody_from_a_store_that_was_open`. `test_a_false_record_of_a_stranger_does_not_stop_a_run` now also expects the warnings.

**Cost.** A store that hangs delays `spareline run` and a launcher by 2 s at their start, and the Slurm script by 2 s more. A write that is cancelled in its last moment may leave its staging file until its step is swept.

**Attack.** Its author unmounted a store and mounted it again during a run, which ended with its last step saved.

A second reader then attacked the three fixes with two users who are not root, and simulated hosts. **That attack failed: it ran no code as the owner, read no private store, passed off no data, and broke no correct run.**
A stranger who took a removed store's name, with a folder of mode 0777 or a link to one of root's, caused a warning and no refusal, and their folder stayed empty.
A store that had been closed was listed, resumed and given a new run although it held odd names, a name that is no UTF-8, a pipe, looping links, a closed folder and a link to the owner's run. Runs began and resumed in stores below folders of modes 1777 and 0777.
The test of sec-f7 fails if the descriptor is not let go, which was staged by hiding `/dev/null`. The descriptor's races and a store that hangs were only read.
A run whose own folder in the store is refused still trains to its end and then fails. It warns of its failing store from its first step, and docs/SECURITY.md now says so.
The other new sentences of that document on stores, paths and the Slurm script's `RUN_DIR` held, by hand or by their tests with real processes. Those on trusted owners, on mounts and on moving runs into a new store were only read.
