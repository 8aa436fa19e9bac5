# A stopped stream with its own `epochs` counts as finished

Ids: 9c8-data-1. Found by the independent test of the data.

**How it showed.** `spareline stop` at step 24 of 30,000 ran the code after `run.train(step, Stream(build, epochs=3))`.

**Cause.** Whether the run has an end was read from the arguments of `train` alone.

**Fix.** It is read from the opened source: a run has an end if it has a last step or a finite stream.

**Tests.** `test_only_an_operators_stop_of_a_run_without_an_end_runs_the_code_after_the_loop`.

**Cost.** None.
