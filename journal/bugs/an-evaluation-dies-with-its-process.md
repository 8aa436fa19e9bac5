# An evaluation dies with its process

Ids: samples-e2. It is open, and a neighbour of [DATA-8](a-skipped-batch-hides-a-step.md).

**How it showed.** Lightning's main process ended after the commit of step 4 and before its validation. Step 4 had the best weights, and the run ended with step 2 as its best model.

**Cause.** The other groups have left that step's body when the main process dies. They learn that they are the main one with the next commit, which replaces the weights.

**Fix.** Hugging Face and Lightning make up for [an evaluation that had begun](a-trainers-evaluation-holds-all-groups.md), and for its save. Still lost are a step whose main process dies before that, a save without an evaluation, and the work of any other script.
For those, a new main group could hold that commit back and evaluate first, as it repeats its pass for DATA-8. That covers neither a sharded group, whose ranks would have to agree on it, nor a restore, which replays the step from its stored sum without a body.
A whole fix must have the log say which step's body has finished, and a way to hand a script a `Commit` without a batch. Evaluating one step late would not give the plain trainer's model either.

An attempt did hold that commit back, and had the two trainers make up for the step before from their records. It worked with real processes, also with FSDP2 and after a restore, which leaves the same weights. Commit 87f600c5 has it, and 6bb54a42 takes it out again, since the fix for hung evaluations holds back the same commit. That fix would have to take it in.
For a plain body it can only be a function that the script offers. Nothing tells whether the dead process had finished the body, so each new main process would get the step before once more. That would repeat log lines, and a process that was only left behind would write the same file as its successor.

**Tests.** `test_a_save_in_which_the_main_process_dies_is_made_up_for` is expected to fail.
