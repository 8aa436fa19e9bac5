# A new process evaluates with the attributes of step 1

Id: 9c8-step-16. The independent test of the PyTorch client showed it.

**How it showed.** The step function set a temperature from `run.current_step`. After a resume at an evaluated step, `on_step` got another total than the loop had logged.

**Cause.** The process evaluated before its first real pass, with what its warm-up had set.

**Fix.** A process whose latest pass was for another step first runs a pass of the evaluated one, which is thrown away. So does one that is about to leave the loop without having computed the last step. A new rank takes a total that its group has already.

**Test.** `test_a_new_process_evaluates_with_what_the_body_sets_for_that_step` in `test_extra_passes.py`.

**Cost.** One load and one pass in those cases. `run.on_takeover`, whose purpose is to avoid a pass, gets none.
