# An outage confirms a machine's NaN

**How it showed.** Seeds 2000746, 2013382, 2035814 and 2063941 of the simulator skipped a sound batch as "not finite on two machines". In each, a faulty machine gave a NaN, and the data's source failed during the check.

**Cause.** The checker's loader raised, and that counted as the batch's second failure. The checker proved that it can compute with its own batch, which it had loaded before. An outage was looked for only if the batch's owner had raised.

**Fix.** A check that has raised confirms no NaN, as it already confirmed no outlier. The step is tried again. To ask the checker whether its source is down was the other option, but two of those outages had ended by the verdict.

**Cost.** If no other group can ever load a batch that really is not finite, it is skipped only after `step_retry_s`.

**Test.** `an_outage_of_the_data_does_not_confirm_a_machines_nan` gave the seeds' breach without the fix.

## The other seeds of that campaign

Of 99,880 seeds from 2000000 on, 17 failed. 2005219, 2045056, 2066787 and 2094578 pass with [the fix of a drain](a-drained-host-takes-the-last-sum-along.md). These nine still fail. Their traces were read, and their causes are not proven.

| Seeds | Breach |
|---|---|
| 2058271 | A host that hangs for good in an evaluation is blamed after 20 s, and still has its slot 44 s later. The other groups train. |
| 2020989, 2041734, 2066427 | A long batch counts as a failure of its host. |
| 2096451 | Two sound hosts are blamed for slowness in steps of 0.2 s. |
| 2078639 | With passes of 18 s and an evaluation of 8 s, a drain keeps its group out of a step. |
| 2013810 | A drained host that was late in a pass is killed as hung, after it has been dismissed. |
| 2086495 | After a rewind and a blackout that empties disks, the run rolls back one step further than the checker allows. Its kernels turn noisy at that step. |
| 2023840 | On links of 3 Mbit/s a stop leaves a second copy to the store, as in seeds-f6. |
