# A new host trains something else

Ids: known-27, known-28. Two neighbours are open: newhosts-b1 and newhosts-b3.

**How it showed.** A script kept a value in a file, or used `LOCAL_RANK` under another name. After a kill the new process computed other gradients, and the job ended with status 0 and other weights.

**Cause.** No host sees such a value. A new process was compared with an old one only if a sample was nearly due, and a second difference gave only a warning.

**Fix.** The first step of a new process beside older ones is always sampled, and commits only afterwards. One new process that differs beyond the tolerance and the measured noise is evicted.
The run halts if one on another host differs too before the first one's group has trained again, or if new processes agree against an older one.
No transfer begins while that check is owed, since its generation would cancel the transfer. That showed a race: the leader counted a transfer before it was in the log, so the third try could send its own receivers to a resync. It now counts logged ones.

**Tests.** In `testing/sim/tests/bad_data.rs`, from `a_difference_that_follows_the_age_of_the_hosts_halts_the_run_before_it_commits` to `each_new_host_is_sampled_at_once_and_the_next_sample_comes_that_much_later`; one of them has noisy kernels.
The two expected failures became ordinary tests in `python/tests/test_hidden_state.py`. Tests that expected the warning, or no sample after a second kill, now expect the halt and the sample. Four transcripts gained the check, and `slow_connect_after_a_kill` counts its two generations.
`finish` in `testing/sim/tests/transfers.rs` leaves up to 1.1 s of checking out of a step's time, which is the one pass that the fix adds. A second reader found all its other limits unchanged.
Another found the transcripts and `slow_connect_after_a_kill` as strict as before: each transcript only gained the four lines of one check, and the count of generations is still exact, so a redone round fails it.

**Cost.** One pass for each return of a group, also with `sample_share = 0`. Two faulty spares in a row halt the run. Protocol 44, log format 36.

**Attack.** A second reader found two holes, and mended them; nobody else has attacked those changes.

- A restore made every process count as old, so a rewind just after a kill spared the new one its check.
- A process that had only been paused was not checked, although it may have missed the step that changed the value. Now it counts as new.

**Still open.**

- newhosts-b1: with no older process left there is nothing to compare with, and the log's gradients are from before the value mattered or from other batches.
- samples-b1: a hidden value that every pass advances makes each host differ from itself, which the run [takes for noise](three-values-that-no-host-sees-change.md).
- newhosts-b3: a group that sat out a skip is not checked when it returns. Checking every group that a review had left out was tried. With passes of 20 s that made a step over 30 s late, and failed two existing tests.
