# A trainer's evaluation holds all groups

Ids: known-16. It stays open for saves, and for the hooks after an evaluation. Its neighbour saves-f2 is open too, and saves-f1 [cannot be decided](../what-follows-a-step-is-owed.md).

**How it showed.** Under Hugging Face and Lightning, one group slept in an evaluation's batch, and nothing committed for 30 minutes. Under Lightning every group validates, so any of them could do that.

**Cause.** The trainers declared `user_code_s` for all their blocks. A main process that was left behind would have lost its save, its best metric and its early stop to the next owner of the records.

**Fix.** Only the main group declares that time, since no other has anything to lose. Before an evaluation it leaves a note with the records as they are, and takes the declaration back for the batches.
A group hears that it is the main one with the commit of the next step, when it still has the evaluated weights. If it finds the note, it takes the records, and evaluates and saves before it applies that step.
It starts from the note's records, so nothing counts twice if the former owner had got further. A former owner that wakes resigns before its hooks run.

**Still open.** We did not give saves and the hooks after an evaluation the same treatment. A save is often silent, as in one large write or an upload, and a hook writes where it likes, so two live processes would write one file.
The trainer's own save is staged, and [could now be repeated](an-evaluation-dies-with-its-process.md). But a healthy write that is silent cannot be told from a hung one. We [once left such saves behind](a-long-save-is-taken-for-a-hang.md),
and each would now run twice and cost a resync. Lower `user_code_s` if saves are short.
The last step has no next commit. The repeat itself is waited for, or an evaluation that is always silent would never count.

A process that is paused in such a hook is left behind all the same, and finishes it beside the repeat when it wakes (saves-f1). So does one that wakes between its eviction and the next group's claim.
No check can close that, since a pause may follow any check, and a paused process looks like a dead one. Not to repeat the hook would lose it after each kill.
A process that wakes may also begin a pass that was called off (saves-f2). It could look before it begins, but a late batch is deliberately run and kept in that case, and we have not tried to change that.

**Tests.** `test_a_silent_evaluation_is_left_behind_and_costs_no_save` and `test_the_next_main_process_finishes_an_evaluation`. `test_a_kill_at_any_moment_of_a_save` has one more assertion, and all its former ones.
`test_a_hang_in_the_repeat_of_an_evaluation_is_left_behind` has replaced the former expected failure. The others are `test_a_hang_in_the_repeat_of_an_evaluation_is_left_behind` and `test_a_pass_that_was_called_off_is_not_begun`.

**Cost.** Each evaluation writes one more file with an fsync, and each change of the main group reads a header. An evaluation that is silent for 20 s without declaring it runs twice, and costs its group a resync.
A kill in an evaluation is made up for too, for which the run waits. So an evaluation that crashes its process now ends two, once, and with only two groups that forces a restore. An exception removes the note, and costs one as before.
[The guide](../../docs/TRAINERS.md#when-the-main-process-dies) lists what differs in a repeat. The repeat once saw the first change that a hook at the start of an epoch had made, which is [now undone for it](an-evaluation-dies-with-its-process.md).

**Attack.** Its author ran Hugging Face with FSDP2, whose log and weights then equalled the plain trainer's, and Lightning at the end of an epoch, with an EMA and with FSDP2.
A second reader found and mended [seven holes](the-repeat-of-an-evaluation-has-holes.md). These then ran with real processes and shortened limits, and were right:

- Hugging Face with a buffer that each pass changes, and a silent evaluation in every third step. Each logged loss and each checkpoint had its own step's weights and buffer, and `on_save` ran once for each. That ran among three groups, with returning ones on trial during the repeat, and among two on the fake GPU.
- Evaluations that were always slow and silent, with one group and a spare, and with two under Lightning. They cost one pause. The best model and the early stop were the expected ones. A long, silent save after an evaluation was waited for.
- FSDP2 with a rank lost in the evaluation, which was repeated, and in the repeat. That loses the evaluation and its save, and both groups trained on.

An evaluation that always hangs costs restores, and the job ends with status 1 after the last one. One that always crashes its process costs each main group its turn, since only exceptions halt a run. The job ends with status 1 after the last step, and names the signal.
A process that wakes may begin a pass that was called off meanwhile. If that is long, it is blamed a second time, and a spare could get its slot.
Only read: a process that wakes between its eviction and the next group's claim runs its hooks beside the repeat, though only one save takes effect. Generation and a slow first batch were not run, and nothing has run on a real GPU.
