# A stream's further steps overrun the schedule

Ids: 9c8-epochs-8. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** After a kill near the end of a stream of known length, a linear decay gave negative rates, and `OneCycleLR` halted the run.

**Cause.** What is missing at a stream's end takes further steps, which the script has not planned for.

**Fix.** A host reads its last epoch one batch ahead, and reports the pass that has the last batch. If a group is behind, that step begins anew with all that is missing. Groups also catch up with the count of steps, and no longer only with each other.

Further steps remain if the gradients would not fit into memory, if only an absent group's shard ends, or if the stream reads `state`, since reading ahead would show it an old value. In those steps, schedulers give no rate below 0, and a `OneCycleLR` stays at its end. That alone was the first fix, which missed a rate that the script sets.

**Tests.** `test_a_kill_leaves_no_sample_untrained`, `test_further_steps_of_a_stream_stay_at_the_schedules_end`.

**Cost.** One more batch in memory. A sample that crashes or hangs the reader strikes one step earlier, and one that raises costs one more seek.
