# A script that leaves its loop by itself is ignored

Ids: DATA-28, known-8, ENDING-a7.

**How it showed.** After `sys.exit(0)` in the loop's body the run stayed below its quorum for ever. After a `break` in a loop that calls
`next()`, a spare trained on to the end, and saved over the model that had been stopped early.

**Cause.** The launcher took every exit with status 0 for one that the leader had asked for.

**Fix.** A host reports when it is told to go, and when its script closes the loop or handles a SIGTERM. If a host that has trained exits 0
without any of that, its launcher has the run halted with the remedy. If the run has trained to its end meanwhile, the status is 1.

**Tests.** `test_a_script_that_leaves_its_loop_by_itself_halts_the_run`, and the test after it.

**Cost.** A script whose own SIGTERM handler is set only inside the loop, and exits 0 on a signal that its launcher has not had, halts the run.

**Attack.** A script that was still in its own code after the `break` when the others finished was taken for a hung host. It was killed,
possibly while it wrote the model, and the status was 0. Now a thread reports while the script is outside every loop that its latest batch came in
(`training/whereabouts.py`). Its launcher then waits for it, for up to `user_code_s`, and the job fails. That needs the loop's source. The failure is logged, so the same command writes the final model over the abandoned one.

**A further loop (ENDING-a7).** The thread missed a script whose code after the `break` was inside an outer loop. It now watches the innermost of the script's own
loops that both takes the batches and calls `step`. The cost is that an evicted host which hangs between two such loops keeps its launcher for `user_code_s`, and fails the job.
The case `inner break` of `test_a_script_that_has_left_its_loop_counts_although_the_run_finishes_first` replaces the expected failure. That one's script never ended,
so it could only have passed within its three minutes if the script were still killed in its own code. The new one also demands that it is not.
A second reader confirmed that, and ran a correct script that evaluates for 6 s between two such loops, also after the last step. It saved the final model and exited 0.
