# A repeat of `on_step` saves an average that has advanced twice

Id: 9c8-K29. It was a known issue.

**How it showed.** By reading: `on_step` keeps `run.is_main` in a variable, updates an average, and saves it.

**Cause.** The repeat undid its changes only when the script read `run.is_main`.

**Fix.** `repeated_hook.py` leaves out writes in place to the tensors in `state` and to frozen parameters. For an average that is assigned anew, the answer itself undoes the changes whenever it is tested.

**Test.** `test_an_average_advances_once_although_the_question_comes_first` and the next one in `test_repeated_work.py`.

**Cost.** None outside a repeat. An average that is assigned anew is still saved wrongly behind `due = run.is_main and ...`, outside `run.evaluating()`. A save that comes before the update gets the updated average.

**Rejected.** To refuse changes after the last question would refuse every script that logs and then updates its average.
