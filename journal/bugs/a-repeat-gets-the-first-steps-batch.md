# A repeated step gets the first step's batch

Id: 9c8-step-12. The independent test of the PyTorch client showed it.

**How it showed.** The data changed at step 10, and the main worker was killed in its export of step 20. Each group that took over raised `KeyError` and exited, and the export was lost.

**Cause.** The takeover's pass had the number of step 20, and the warm-up's batch.

**Fix.** `training/extra_batches.py` asks a batch function, in that step, for a batch that the group has computed in it, or else for group 0's. A stream's warm-up batch gets that step's number of micro-batches. If a rank cannot load, all take the warm-up's batch, so an outage holds up no takeover for longer than `load_batch_s`.

**Test.** `test_a_repeated_step_gets_a_batch_of_that_step` in `test_extra_passes.py`.

**Cost.** One load in a takeover. A stream is not sought, so a script that expects its samples to change their form at some step still raises there.
