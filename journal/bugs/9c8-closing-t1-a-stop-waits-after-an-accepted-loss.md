# Every stop waits after an accepted loss

Id: 9c8-closing-t1. The independent test of the operator's tools found it. Two fixes had caused it together.

**How it showed.** If the lost entries had deleted a checkpoint that the old log lists, each stop waited out `final_save_s`, and `checkpoint save --durable` exited 1 in a held run.

**Cause.** One fix took a missing checkpoint for one that a move has yet to bring. The other looks again for any such that may hide a lost pin. So hosts looked without end.

**Fix.** After an accepted loss, a checkpoint that an answering store lacks is missing.

**Test.** `a_checkpoint_that_the_lost_commits_had_deleted_holds_up_no_stop`.

**Cost, and what stays.** Finish a store's move before `accept-loss`: a pin that only the lost entries had made is not found if its copy arrives later.
