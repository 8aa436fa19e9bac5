# A repeat of `on_step` uses up the next milestone

Id: 9c8-repeats-2. The independent test of the fix for 9c8-K7 found it. That fix had caused it.

**How it showed.** `on_step` took the step of its next export from a list. After a fault, the export after the repeated one was missing, and the job exited 0.

**Cause.** The repeat found the number as the first call did, but not the list, and took a second item.

**Fix.** Lists and deques go back too, unless they have changed again since. If `on_step` names an iterator or has changed a set, nothing goes back, and the job fails at its end and names the step, as it used to.

**Test.** `test_a_deputy_does_not_use_up_the_next_milestone`. `test_on_step_is_called_once_whether_or_not_it_has_asked_for_the_main_one` counted the calls in a list, and now does in a file.

**Left.** A tensor outside the state that `on_step` adds to still counts the repeated step twice.
