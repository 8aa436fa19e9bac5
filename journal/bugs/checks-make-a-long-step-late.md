# Checks make a long step late

Ids: known-21, known-40, and the half of promises-11 about a NaN. checks-a1 was also found as promises-c2.

**How it showed.** With passes of 16 s, a bad batch beside a host that owed a check made a step 32 s late. With 18 s, a host with a wrong sign did, in a sampled step. With 35 s, one NaN did.

**Cause.** An owed check was never put off again. In the ring of a sample, one wrong host puts three groups in doubt, which the quorum could not do without until a second pass had cleared two. And a step always got its first check.

**Fix.** A step that has no time for a pass goes on without the doubtful groups, also before its first check. An owed check is put off too, if the step is late and has not begun it. A step that is on time makes it, so no group stays out for ever.
With passes of 12.5 s or more, two groups compute the batch of a third in a sample, so a majority names a wrong host at once. A new process whose batch an older one has just computed needs no sample as well.
A group that is left out contributes nothing, so no gradient that is contradicted or owed a check commits.

**Tests.** In `testing/sim/tests/bad_data.rs`, from `a_bad_batch_costs_under_30_s_beside_a_host_that_owes_a_check` to `a_group_with_long_and_noisy_passes_returns_after_it_was_put_off`, and the case `promises/nan-host-with-long-steps`.

**Cost.** A sample in threes still compares every host, but only every third batch, so it misses more errors that strike only one pass. With passes of 25 s or more, a real outlier keeps its group out for a step.

**Attack.** A second reader made a step [go on without its only checker](a-step-goes-on-without-its-only-checker.md), and mended that. The author found two flaws. Putting an owed check off after a retry kept a group out for ever, which an existing test showed. Leaving out all three groups of the ring only moved the two passes to their return.

**Left over.** checks-a1: the first gradient of a group that returns was checked in a second pass. [A trial](a-return-is-a-pass-late.md) has since taken its place in most cases.
