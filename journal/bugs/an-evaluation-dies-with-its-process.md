# An evaluation dies with its process

Ids: samples-e2, a neighbour of [DATA-8](a-skipped-batch-hides-a-step.md). What this entry leaves open was closed by [a later rule](../what-follows-a-step-is-owed.md).

**How it showed.** Lightning's main process ended after the commit of step 4 and before its validation. Step 4 had the best weights, and the run ended with step 2 as its best model.

**Cause.** The other groups have left that step's body when the main process dies. They learn that they are the main one with the next commit, which replaces the weights.

**Fix.** A group that did not have the step before as the main one holds that commit back, and calls `run.on_takeover`. It has just computed a gradient from that step's weights, so it has no others.
Hugging Face and Lightning then finish that step, unless their records say that it is over. [The repeat of a silent evaluation](a-trainers-evaluation-holds-all-groups.md) is now a case of this rule, and its note only says where to start.

- The records say whether they are from the middle of a step. Lightning also leaves a note before the end of an epoch, where early stopping may count.
- A group that computed the step knows what its callbacks asked for. Any other goes by the trainer's intervals.
- The claim counts as one of the next step, so a process that wakes cannot take the records back. One that lost them before its evaluation now resigns after it too.
- What the start of the next epoch has set on the model is undone meanwhile. Other variables cannot be, so that step is then lost rather than measured wrongly.

**What is open.** A plain body cannot be given the step again. It is one piece of code with a pass before `run.step`, that step's batch belongs to weights that are gone, and its `Commit` has been returned once in this process already.
Nothing outside the script tells whether the dead process had finished the body. So either a finished body runs twice, with its log lines, its counts and its patience, or an unfinished one never does. Only the script can say what is safe to repeat, which is what the function is for.
A second loss during the repeat loses the step too, on purpose: the work may be what ends the processes. [The guide](../../docs/TRAINERS.md#when-the-main-process-dies) has the other exceptions.

**Tests.** `test_a_kill_at_any_moment_of_a_save` now demands the best model after every kill, where it allowed an older one before the evaluation had begun. The seven tests after it are new, and replace the former expected failure.
`test_a_process_that_wakes_after_its_evaluation_calls_no_hook_for_it` has a second case, and its first now loses the records in a callback after the batch. The last two tests of `test_struck_loops.py` have real processes.
A test of a plain body was expected to fail.

**Cost.** Each change of the main group reads two headers. The others wait for a repeat, and a save that crashes its process now ends two, once. Lightning writes one more file at the end of an epoch without a validation.

**Attack.** Its author found two mistakes. An attribute that training reads was at first taken for a variable that cannot be undone, and one that had been `None` would have been deleted. Both are in a test.
Both trainers ran with real processes under FSDP2, and lost rank 0 or rank 1 right after the commit of a step that evaluates. With rank 0 the run had to wait for that same group.
Each had all of the plain trainer's evaluations, and Lightning its best checkpoints. In one process, a plain loop with a batch norm and dropout measured the same in `on_takeover` as in its body.

A second reader found [three faults](a-repeat-finds-an-epochs-lists-empty.md), and none in the weights. Both trainers ran in one process with a batch norm, dropout, AdamW, a scheduler, early stopping and attributes that each epoch sets.
Lightning also had `WeightAveraging`, or a `CheckpointIO` that writes in place. After five deaths, and after deaths on both sides of a rewind, every evaluation and checkpoint was that of a run without them.
Both did so on the fake GPU too, for the deaths alone. So did stops and resumes, and deaths after `--from-store`, on the CPU.
With real processes, a repeat that was silent for eight times `late_max_s` evicted nobody, and group 0 then returned without a second evaluation. An early stop in a repeat ended the run, and a lone group finished its evaluation after a restore.
A drain, and ranks that disagree on whether to take over, were only read. The two changed tests are stricter than before.
