# The audit refuses a grown run

**Found by** the last independent test of the operator's tools.

**How it showed.** A run began with one group, grew, and was given a higher `min_groups`. `spareline audit` exited 2.

**Cause.** Its description has the first number of groups and the latest `min_groups`, and the audit compared the two.

**Fix.** It no longer does. Each step is still checked against the `min_groups` that it had.

**Test.** `the_exit_code_tells_a_sound_run_from_a_broken_one_and_from_bad_input`.

**Cost and limits.** A mistyped `--min-groups` gives a broken promise and not a refusal.
