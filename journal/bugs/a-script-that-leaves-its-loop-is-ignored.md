# A script that leaves its loop by itself is ignored

Ids: DATA-28, known-8.

**How it showed.** After `sys.exit(0)` in the loop's body the run stayed below its quorum for ever. After a `break` in a loop that calls
`next()`, a spare trained on to the end, and saved over the model that had been stopped early.

**Cause.** The launcher took every exit with status 0 for one that the leader had asked for.

**Fix.** A host reports when it is told to go, and when its script closes the loop or handles a SIGTERM. If a host that has trained exits 0
without any of that, its launcher has the run halted with the remedy. If the run has trained to its end meanwhile, the status is 1.
One case is left: if the script is still in its own code after the `break` when the others finish, it cannot be told from a hung host. It is
killed, and the job saves the model of the last step.

**Tests.** `test_a_script_that_leaves_its_loop_by_itself_halts_the_run`, and the test after it.

**Cost.** A script whose own SIGTERM handler is set only inside the loop, and exits 0 on a signal that its launcher has not had, halts the run.
