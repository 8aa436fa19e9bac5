# A stream's further steps overrun the schedule

Ids: 9c8-epochs-8. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** After a kill near the end of a stream of known length, a linear decay gave negative rates, and `OneCycleLR` halted the run.

**Cause.** What is missing at a stream's end takes further steps, which the script has not planned for.

**Fix.** In part. With a stream that has `epochs`, schedulers give no rate below 0, and a `OneCycleLR` stays at its end. A rate that the script sets itself still overruns, and those batches get the schedule's last rate. To keep the number of steps, hosts would have to know the last one before it commits.

**Tests.** `test_further_steps_of_a_stream_stay_at_the_schedules_end`. The open case `epochs_8` shows the rest.
