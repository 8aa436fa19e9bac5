# A Hugging Face callback's state goes back

Ids: 9c8-trainers-13. Found by the independent test of the connectors.

**How it showed.** A callback counted a budget of 40 steps. After Ctrl-C or one kill at step 25, the run stopped at about step 65.

**Cause.** The records were written only in steps that log, evaluate or save, and a new main process replaced its own state with them.

**Fix.** They are written in each step that changes a callback's state. If the main process dies before that, the next one repeats `on_step_end` from the previous step's records.
Both trainers compare all digits of the state, where Lightning's connector compared a `repr`.

A rewind still returned to the records of the latest evaluation, save or epoch's end before its target. So each change of a callback's state is now also appended to a file, and a rewind takes the latest on its branch.

**Rejected.** Keeping the whole records of each step would leave a file for each. Keeping only those of checkpoints needs their steps, which a worker is not told.

**Left.** A state of over 4 kB is not appended, since one that grows with each step would fill the disk.

**Tests.** `test_a_callbacks_state_counts_each_step_once` and the next.

**Cost.** With such a callback, one synced write of the records and one of a line in each step. A million such lines take about 200 MB.
