# A save denies that a step has committed, or confirms an abandoned one

Ids: 9c8-record-5. Found by the independent test that checks a recorded load against the promises.

**How it showed.** After `stop --wait` and `resume`, `checkpoint save` said "no step has committed yet". And in seed 731547 of that load, `save --durable` exited 0 with an earlier step than the one at which it had been given.

**Cause.** It took a run that waits for its workers for one at step 0. In the seed, the run had gone back while the command waited, so the earlier checkpoint had the latest state.

**Fix.** It looks only at the step. It exits 1, and says why, if a rewind or a rollback goes behind its step while it waits.

**Tests.** `a_later_hold_releases_no_run_and_a_resumed_one_confirms_its_saved_step` and `a_save_fails_if_its_step_is_abandoned_while_it_waits`.

**Cost.** None.
