# An export that a variable or a clock decides is lost

Id: a part of 9c8-K7. The project had listed it as a known issue.

**How it showed.** `on_step` noted the time of its latest export in a variable, and then asked for the main group. After a fault, its repeat found that nothing was due. The job failed at its end and named the step, even if the first owner had written the export.

**Cause.** Only the numbers in the state went back for the repeat.

**Fix.** A host notes which numbers, flags and times `on_step` has changed in the variables that its code names. The repeat finds them as the first call did, so a count there no longer advances twice either.

**Test.** `test_a_deputy_makes_an_export_whose_moment_a_clock_decides`.

**Cost.** In each step with an `on_step`, shallow copies of the tables that it names.

**Left.** A sharded group, a host that has only loaded the step, and the body of a loop do without this. A host whose own clock had not yet run out knows of no work.
Work that was left to a late main group is still lost if that dies: the run has gone on, and no host has that step's weights. To hand over all such work has been tried, and held the last group for a slow save.
