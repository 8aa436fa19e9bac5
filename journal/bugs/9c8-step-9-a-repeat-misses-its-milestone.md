# A repeat of `on_step` misses its milestone

Id: 9c8-step-9. The independent test of the PyTorch client showed it.

**How it showed.** `on_step` moved a milestone in `state` on and exported. The main worker was killed in the export, and the job ended with status 0 without it.

**Cause.** The repeat began from the state after the step.

**Fix.** Every host notes the state's numbers before `on_step`, and at its first question for the main group. They travel with the step's figures, so a host that has loaded the step has them. A repeat that still does not get to that question fails the job at its end.

**Test.** `test_a_deputy_makes_an_export_whose_moment_the_state_decides` and `test_a_deputy_reaches_work_that_a_set_decides` in `test_repeated_work.py`.

**Cost.** With an `on_step`, up to three more readings of `state` in each step, and copies of its one-element tensors. Not timed. An exception in the repeat now ends the process, and is no longer only logged.

**Rejected.** A copy of the whole state before each `on_step` would double an average's memory.

## Tensors that the first call has taken away

A repeat failed on a list that the first call had cleared. It also saved an average that it had assigned a second time after its last question.
The host now holds on to those tensors until its next update, without a copy, and the repeat gets them back unless they were written to. The tests are in `test_hooks_that_borrow.py`.

**Cost.** A script that asks for the main group and then assigns an average anew keeps the former one through the next pass.

**Left.** A host that has only loaded the step lacks those tensors, and so a sharded group does without them. A repeat has no `grad`, since the next pass has reused that memory.
