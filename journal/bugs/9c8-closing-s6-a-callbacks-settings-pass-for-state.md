# A callback's settings pass for its state

Id: 9c8-closing-s6 and 9c8-closing-s7. The independent test of the clients and connectors found them. [An earlier fix](9c8-final-3-an-exported-argument-is-not-saved.md) had caused them.

**How it showed.** A new main process lost the `Path` that `on_train_begin` had made of an argument, and raised. A resumed run kept the earlier job's `total` and `logging_steps`.

**Cause.** An `ExportableState`'s argument was saved if any method assigned that name, on any object.

**Fix.** Only a store to the callback itself counts, in a method that is not just for the start of a job.

**Test.** `test_an_argument_that_only_the_start_assigns_is_a_setting_of_its_job`.

**Cost, and what stays.** Nothing.

**What its independent test found** (9c8-closing-w3). A count was no longer saved if `on_train_begin` called its hook too, or if a nested function assigned it. Both count again.
