# Ctrl-C loses the code after the loop

**Found by** the last independent test of the operator's tools.

**How it showed.** A script named no end, and Ctrl-C came during an evaluation. The model was not written. An exception after such a loop gave status 130, as a clean stop does.

**Cause.** `spareline run` killed its hosts once a stop had gone on without its step, and asked for no verdict after a signal.

**Fix.** After Ctrl-C it waits for the hosts of a run without a last step. It always asks for the verdict when they have ended.

**Test.** `test_ctrl_c_in_an_evaluation_leads_to_the_code_after_an_endless_loop` and `test_ctrl_c_does_not_hide_that_the_code_after_the_loop_has_failed`.

**Cost and limits.** If a host of such a run hangs, the job may need a second Ctrl-C. The step is saved by then.
