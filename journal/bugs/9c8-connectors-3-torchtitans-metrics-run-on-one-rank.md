# torchtitan's `MetricsProcessor.log` runs on one rank only

Ids: 9c8-connectors-3. Found by the independent test of the clients and connectors.

**How it showed.** A subclass that logged the norm of FSDP2's weights hung the run after step 1.

**Cause.** Only the rank with the writers called `log`. Plain torchtitan calls it on all.

**Fix.** A `log` that is overridden runs on all ranks of the main group.

**Tests.** `test_a_processors_own_log_runs_on_every_rank_of_the_main_group` in `test_torchtitan.py`.

**Cost.** None.
