# The repeat of an evaluation has holes

Ids: soaks-e1 to soaks-e7. A second reader found them in [the fix for a trainer's silent evaluation](a-trainers-evaluation-holds-all-groups.md).

| Id | How it showed, and the cause | Fix | Test |
|---|---|---|---|
| soaks-e1 | A Hugging Face process that woke still called `on_evaluate`, `on_save` and an override of `_save_checkpoint`. No other group calls those, so they need not ask who is the main one, and could put an old model over a newer export. | It skips them. | `test_a_process_that_wakes_after_its_evaluation_calls_no_hook_for_it` |
| soaks-e2 | One rank of an FSDP2 group hung in its last batch, and all groups waited. The other rank had finished and declared `user_code_s` again, and a group is late only once all of its ranks are. | The ranks meet before they declare it. | `test_a_rank_that_has_evaluated_declares_no_time_until_all_have` |
| soaks-e3 | If a rank other than 0 was lost, rank 0 took that for the script's exception and removed the note. The evaluation and its save were lost. | The note stays. | `test_an_evaluation_that_raises_is_repeated_unless_the_script_is_at_fault` and `test_work_that_trips_over_a_lost_ranks_garbage_stays_owed` |
| soaks-e4 | An evaluation that always crashes ended both of two groups each time, and so forced a restore each time. | After a repeat that did not end, there is no note until an evaluation has. | `a_second_loss_is_made_up_for_and_a_third_is_not` |
| soaks-e5 | The time that a script had declared around Hugging Face's `evaluate` was taken back. | Such a block keeps it. | `test_a_block_around_an_evaluation_keeps_what_it_has_declared` |
| soaks-e6 | After a kill between a save and the removal that follows it, Lightning's repeat began from the note, which did not list the replaced checkpoint. That stayed for good. | The repeat removes it first. | `test_a_kill_at_any_moment_of_a_save` |
| soaks-e7 | During a repeat of 35 s, two healthy hosts in turn were blamed for a resync without progress. Their only donor had yet to apply the step. | That wait no longer counts against them. | `a_standby_is_not_blamed_while_its_donor_repeats_an_evaluation` |

**Cost.** A group that is out cannot return during a repeat if no other has the state. A sharded main group has one more collective in each evaluation. The first evaluation after a failed repeat is waited for if it hangs, and is lost if its process dies.

**Attack.** Their author ran the cases of soaks-e2, soaks-e3, soaks-e4 and soaks-e7 with real processes, under Hugging Face.
A second reader built the neighbours of soaks-e2 and soaks-e3 with a GPU in place of a rank, and [both broke](a-failing-gpu-costs-an-evaluation.md).
The tests of soaks-e2, soaks-e4 and soaks-e7 failed with their fixes reverted. That of soaks-e3 still passed when only `GroupBroken` kept the note, so it has a second test now.

The rest was only read, and showed no hole: several evaluation sets and an evaluation from a hook (soaks-e1, soaks-e5), a stop or a lost rank in a repeat (soaks-e4), a kill between the two renames of the note,
and a new leader or a third group during a repeat (soaks-e7). The block of soaks-e5 keeps more than it has declared: such an evaluation is waited for up to `user_code_s`, which is part of known-16. The guide now says so.
