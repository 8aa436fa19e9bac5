# An evaluation dies with its process

Ids: samples-e2, a neighbour of [DATA-8](a-skipped-batch-hides-a-step.md). It is fixed for Hugging Face and Lightning, and open for a loop of the script's own that does not set `run.on_takeover`.

**How it showed.** Lightning's main process ended after the commit of step 4 and before its validation. Step 4 had the best weights, and the run ended with step 2 as its best model.

**Cause.** The other groups have left that step's body when the main process dies. They learn that they are the main one with the next commit, which replaces the weights.

**Fix.** A group that is about to apply a step as the main one, and whose body did not have the step before as the main one, holds the update back and calls `run.on_takeover`. It still has the weights of the step before,
also after a restore. The ranks of a sharded group agree without a message, since all of them run a warm-up pass when one is new, and that makes all of them call it.
The two trainers read their records there, and evaluate and save unless the records have that. Lightning's records now say how far a step had come at a save, so that early stopping does not count a validation twice.

**Tests.** In `test_trainer_records.py`, `test_an_evaluation_in_which_the_main_process_dies_is_made_up_for` and the two after it. `test_a_kill_at_any_moment_of_a_save` allowed the loss, and no longer does.
`test_the_next_main_group_has_the_weights_of_a_save_that_has_died` has real processes and FSDP2.

**Cost.** The run waits for the second evaluation. One that kills or hangs every process now does so to two groups, where it did to one. An early stop that it decides comes one step late, since that step has committed.

**Attack.** Only by its author. With real processes, the main one was killed in the save of the best step: under Lightning and Hugging Face with two groups, under Hugging Face with one group and so a restore,
and in a loop with two FSDP2 groups that waited for 8 s in the call. Each ended with that step's model.
An existing test showed that a request to log leaked from the step before into the waiting one, which now keeps its own `TrainerControl`.
The evaluation stays lost if the second process dies in it too, or if a rank of its group is lost then.

**What is open.** Spareline cannot do this for a plain body by itself. Nothing tells it whether the dead process had finished the body, so it would have to hand every new main process the step before once more.
That would repeat a log line at most changes of the main process, and a process that was only left behind would write the same file at the same time as its successor. The trainers' records prevent both, and a plain body has none.
`test_a_body_gets_the_step_in_which_the_main_process_has_died` is expected to fail.
