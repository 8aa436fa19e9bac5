# A failed trial holds up a step with a fixed global batch

Found by the simulator's seed 9101947, the only failure of 2,500 fresh seeds.

**How it showed.** With a balanced batch and passes of 15 s, a spare computed NaN in its trial. No step committed for over 64 s.

**Cause.** A late step goes on without a group that fails its trial, but never did with a fixed global batch. The step dealt its batches anew, checked both groups in turn, and then needed a stand-in.

**Fix.** During a trial the others compute that group's batch anyway. So if its result is plainly wrong and the step cannot afford four more passes, it commits without the group. That returns on probation, and is caught then. The seed's two steps take 24 s and 47 s.

**Tried.** With the limit of one more pass that other runs have, nothing changed, since the step could afford that one.

**Tests.** The seed, and `a_step_of_long_passes_goes_on_without_a_spare_that_fails_its_trial`.

**What stays.** If both results are ordinary and differ, the step still waits for its checks.
