# An operator's stop counts as the end of training

Ids: DATA-7.

**How it showed.** `spareline stop`, and so Slurm's time limit, let the code after the loop publish half-trained weights if the run had
`epochs=` over a stream.

**Cause.** Each host worked out whether training had finished, and took a run whose number of steps it did not know for one without an end.

**Fix.** The log decides: training has finished if it has reached the script's last step, or if a script has declared it finished. A script
that names neither `steps` nor `epochs` still runs the code after its loop at a stop, as documented, because it may have no other end.

**Tests.** `test_a_stream_that_is_stopped_before_its_end_has_not_finished`, and `run_state/tests/epilogue.rs`.

**Cost.** None.

**Attack.** The test and the case `stopped-stream-counts-as-finished` pass. A script that ends only by `run.stop()` and names no `steps` runs the code after its loop at a pre-emption too, and has to pass a large `steps` to avoid that. This stays, because a run without an end could otherwise never save.
