# A repeat of `on_step` ends its process

Id: 9c8-repeats-6. The independent test of the changes to `on_step` showed it. No release had it.

**How it showed.** `on_step` emptied a list of tensors in `state`. Its repeat raised on the empty list, and the next main worker was lost too.

**Cause.** No host keeps earlier tensors, and an exception in a repeat counted as a mistake of the script.

**Fix.** One that comes before the question is logged. That work is still lost, so the job trains on, and fails at its end with the step.

**Test.** `test_a_repeat_that_lacks_what_the_first_call_used_up_ends_no_process` in `test_hooks_that_borrow.py`.

**Cost.** None.
