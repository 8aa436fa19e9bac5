# A returning main group skips its next save

Id: 9c8-callbacks-1. Found by the independent test of the trainers' fixes.

**How it showed.** The main group was left behind in a slow upload, and was back for the very next step. The next epoch's end was then not recorded, and the following epoch began without a rank zero.

**Cause.** The group that repeated its step had taken the records. The first had missed no step, so it learned of that only in its next evaluation or save, which it then left to a successor that did not exist.

**Fix.** After each commit the main group looks whether it still has its claim, and otherwise reads and claims the records again.

**Test.** `test_a_main_process_that_was_left_behind_takes_the_records_back`.

**Cost.** Two look-ups in the trainer's folder in each step, and one small broadcast in a sharded main group.
