# A fault loses `run.stop()`

Ids: promises-9, scripts-11, known-7.

**How it showed.** The main host called `run.stop()` and was killed during its next pass. The run trained on to `steps`, and exited 0.
Without any fault, a call in `on_step` was lost if an operator's stop landed in the same step.

**Cause.** The call only set a field, which travelled with the caller's next vote.

**Fix.** The host sends the request at once, and again with every heartbeat. The leader logs it as `FinishAsked`, and the call returns
when the leader says so. The run still finishes at the next votes, so that no collective is interrupted. If it stops for an operator in
that step, it counts as finished. A request that comes just after such a stop is logged too, and finishes the next job at once. A rewind
cancels a request, as before. Votes now carry only the end of a stream, which any host finds again.

**Tests.** `testing/sim/tests/stops.rs` kills the caller, the leader or everything once the call has returned. The simulator's checker now
demands in every seed that no step commits after that. Its scenario again lets only the working hosts ask, which makes seed 3615028798
a test of this fix. `python/tests/test_stop.py` kills a real caller.

**Cost.** The call takes one round of the log, and waits while there is no leader. The protocol and the log's format change.

**Attack.** The original cases pass beside the rules for restarts. Reading the request's path through a hold, a halt, a stop during a replay and a second try of the code after the loop
found no loss. But the same command trained on past the stop if the script wrote a YAML file that an argument named, which is [fixed](a-requeue-ends-a-halt.md).
