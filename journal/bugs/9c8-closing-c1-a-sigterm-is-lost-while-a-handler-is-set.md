# A SIGTERM is lost while the script sets its handler

Id: 9c8-closing-c1. The project's tests found it on a busy machine.

**How it showed.** A script that called `signal.signal` in every step got a SIGTERM, and one of its two workers trained on for ever. `test_no_handler_and_no_child_keeps_sigterm_from_saving` failed once in that way.

**Cause.** Python installs its own function before the host can [go first](a-sigterm-handler-turns-the-save-off.md) again. A signal in between reached only the script's handler, whose exit was then put off until the host would have left.

**Fix.** A handler that is called before the host has had the signal sends it again, with the host first.

**Test.** `test_a_signal_that_comes_while_the_script_sets_its_handler_reaches_the_host`.

**Cost, and what stays.** Nothing. A signal in the instant in which the script sets `SIG_DFL` or `SIG_IGN` still has that effect. So does one between a native library's call and the next task, which is why the test's library now takes the signal only in the first steps.
