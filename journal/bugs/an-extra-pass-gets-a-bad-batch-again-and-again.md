# An extra pass gets a bad batch again and again

Id: modes-7. The independent test of the fix for 9c8-step-16 found it. No release had it.

**How it showed.** An evaluated step committed without group 0, whose batch was bad. After a resume at that step, every new process died in its extra pass, without end.

**Cause.** A process that had not computed the step always guessed group 0's batch with that step's number. The pass is in no log, so nothing was blamed or skipped.

**Fix.** The guess is the batch before the one that the coming task names, or another group's if there is no such task. That one may have been skipped. So a host counts in its folder the guesses that did not reach `run.step`, and goes further back each time, or takes the warm-up's batch.

**Test.** `test_an_extra_pass_that_has_ended_its_process_gets_another_batch` in `test_extra_passes.py`.

**Cost.** A wrong guess still costs each host that makes it a process. A host that loses its folder with each process does not learn from it.

**Not taken.** The warm-up's batch at once would bring back 9c8-step-12. A task that names a batch of the committed step would end the guessing, and needs a change of the protocol.
