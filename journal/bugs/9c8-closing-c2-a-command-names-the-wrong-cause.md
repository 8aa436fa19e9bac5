# A command that gives up names the wrong cause

Id: 9c8-closing-c2. The project's tests found it on a busy machine.

**How it showed.** `a_command_never_reaches_another_run_at_one_of_its_addresses` failed once, since the error did not mention the other run.

**Cause.** A command reported the cause of its last try, which may have only 50 ms before the deadline. That run's output was not kept, so this is inferred. A coordinator that is stopped near the deadline shows the same.

**Fix.** A try that the deadline cuts short does not replace an earlier cause.

**Test.** `a_command_keeps_its_cause_if_its_last_try_gets_no_answer_in_time`.

**Cost, and what stays.** The cause can be a few seconds old.
