# Noise passes the trial of a process that is far off

Ids: checks-e1.

**How it showed.** In a run whose kernels had shown a noise of 8%, a new process whose rank's gradient was four times too small passed its [trial](a-return-is-a-pass-late.md). Its own gradient committed in the next step.

**Cause.** The trial had a rule of its own for noise: ten times the known level, and whole norms within a factor of two. It lacked the bounds that a check has.

**Fix.** It uses the level and the bounds of a check. Every rank must be within a factor of two, and the whole gradient within a quarter.

**Tests.** `noise_passes_no_trial_of_a_rank_that_is_several_times_too_small`, which failed before.

**Cost.** A trial beyond those bounds fails, and its step is reviewed as if there had been none.

**Attack.** By its author: with `sample_share = 0` the same gradient still commits, after a trial as after a check, because that setting says that passes are meant to differ.
A second reader only read the rule, and ran its test. In a step's first try it is at least as strict as a check. In a retry it also uses a level of noise that a check would doubt,
but a trial is judged in its first try unless the older group's pass has failed, and that was not staged. [Two slips](two-slips-are-remembered-as-noise.md) could raise the level for a trial as for a check, which is mended.
