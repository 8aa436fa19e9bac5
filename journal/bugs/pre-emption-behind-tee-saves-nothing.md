# A pre-emption behind `tee` saves nothing

Ids: 9c8-launch-2. Found by the independent test of the launchers.

**How it showed.** With the wrapper `python train.py | tee LOG`, every worker died of `BrokenPipeError` at the pre-emption, and the store stayed empty.

**Cause.** A scheduler's SIGTERM also ends the processes around the script. Only the death of a shell by that very signal was allowed for.

**Fix.**
- A host whose loop's body raises or exits after a SIGTERM answers its tasks until it is released or the run has stopped. The exception blames neither the batch nor the script.
- That cannot help if `print` raises inside `on_step`, where the state is not whole, or if `tee` gets its signal first. So output whose reader has gone is dropped, with a warning.
- The launcher waits for the script however its wrapper has ended, as by a `trap`, unless that was killed.
- `spareline launch` waits for a stop's outcome even if its own hosts have died. If a signal comes before any leader has answered, it exits 1.

**Tests.** `python/tests/test_signals.py`.

**Cost.** A script whose `tee` has died trains on without a log, where it used to be restarted.
An `on_step` that raises on every host because the signal has ended another of its children still prevents the save. The launchers then exit 1.
