# A pre-emption saves nothing while the main group evaluates an average

Id: 9c8-closing-core-2. The independent test of the core found it.

**How it showed.** The main group loaded an EMA inside `run.evaluating()`. 30 s after SIGTERM the store had nothing, although the other group was idle.

**Cause.** That group's snapshot failed its digest, and each retry had the same writers. A worker learns of such a swap only at its next update.

**Fix.** After a mismatch, the saves of that step avoid workers that are in the script's own code.

**Test.** `a_stop_saves_without_a_group_that_evaluates_other_weights`.

**Cost, and what stays.** The first try is lost. To avoid those workers from the start would leave a large run with few writers, since all run the script's code after each step. If every group evaluates and any has swapped its weights, the save still waits for the evaluation's end, which the fix's independent test showed (`closing_w5`). The even and the odd groups now take turns in that case.
