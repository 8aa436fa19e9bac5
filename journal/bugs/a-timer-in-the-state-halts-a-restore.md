# A timer in the state halts a restore

Ids: 9c8-core-2. Found by the independent test of the core.

**How it showed.** `on_step` added the passes' durations from `commit.stats` to an entry of `state`. A restore that had to recompute a step halted with "another state than the log has", and again after `spareline resume`.

**Cause.** That of [a replayed step with other statistics](a-replayed-step-gets-other-statistics.md). The step counted as exact, and the next vote contradicted the log.

**Fix.** The same. The step is not applied, and the run waits for its sum or rolls back.

**Tests.** `test_a_step_keeps_its_statistics_and_buffers_or_is_redone`, whose noisy buffer halted the run in this way.

**Cost.** None of its own.
