# A gradient that a check contradicts commits

Ids: known-10, CONTROL-6.

**How it showed.** With two groups, every check showed a difference of 50%, and the steps committed beside idle spares. A host that had been caught ended its probation by disagreeing with the only other group.

**Cause.** Without a majority a check was "inconclusive". Any plausible norm then committed, and that counted as a pass. The reason was that noise must not convict a machine, and nothing told noise from a fault.

**Fix.** The step is retried, and the log keeps each result with its hosts (`leader/verification/review/dispute.rs`). Two groups that each fail to repeat themselves show noise; one alone does not, since a faulty machine may err at random.
The noise is remembered, and halves with each round of checks that agree. Otherwise a caught host loses against one that was not caught, or a spare takes one side's slot and gives the third opinion. A host is convicted by its logged result once
its successor agrees with the other side, so a script whose gradient depends on its group convicts nobody. Two new processes do not convict an older one, which may hold a value that they lack: the run halts. It also halts if no spare comes. A caught host passes only a check that agrees with it, up to noise.

**Tests.** `a_spare_shows_which_of_two_groups_is_wrong_whenever_the_leader_changes` and its neighbours in the simulator's `bad_data.rs`, which cover noise, a halt, a rival that dies, probation and new hosts.
`test_a_variable_that_a_new_host_lacks_shows_when_that_host_joins` used to demand that two groups which disagree train on with a warning, which is this bug. It now demands a halt before that step commits.
A second reader found it stricter than before, and it passed both of two runs on a loaded machine; by reading, the soak's mark for known-36 excuses only the three files and two threads that were seen.

**Cost.** A dispute takes two passes for each try, and at least two more tries and a resync if it needs a spare. With long steps that is over 30 s. A run of two groups without a spare now halts where it trained on. So does one whose machines
each repeat themselves exactly, but differ by more than `checks.tolerance`. A noisy script pays for one retry. The log's format changes.

**Attack.** Real runs of two groups with a check in every step trained on with bfloat16, BatchNorm, dropout, spectral normalization, a buffer that feeds the loss, and unseeded noise.
A spare convicted the right one of two real hosts, whichever was wrong; one of those runs is now `test_a_spare_shows_which_of_two_groups_is_wrong`. With three groups, [noise convicted healthy hosts](noise-costs-hosts-and-batches.md), which is fixed.
The row of `compare.rs` that now expects `Noise` is as strict: it still convicts nobody, and an outlier still does not commit on that finding alone.
