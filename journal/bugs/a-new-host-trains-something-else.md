# A new host trains something else

Ids: known-27, known-28, newhosts-b3. A neighbour, newhosts-b1, is [fixed in part](a-replay-hides-that-new-processes-differ.md).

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

**Attack.** A second reader found two holes, and mended them.

- A restore made every process count as old, so a rewind just after a kill spared the new one its check.
- A process that had only been paused was not checked, although it may have missed the step that changed the value. Now it counts as new.

A third reader changed the leader at 16 moments around the return of a paused process that differed, and it was caught each time. Rewinds were tried at 10 moments after a kill among two groups, with and without a change of leader, with the same result.
At an eleventh moment nobody was blamed, and no wrong step committed. The reader did not trace that, and supposes that a spare had taken the slot for the dispute.

**A group that sat out a skip** (newhosts-b3) was not checked when it returned. Now every group that has missed a step counts as new, whatever the reason. That costs one pass for each such skip,
and [the rules for long passes](checks-make-a-long-step-late.md) keep it from adding to other checks. The test is `a_process_that_has_missed_a_step_for_a_skip_is_checked_like_a_new_one`.
At first this let two machines that had been caught before halt the run when they returned, as if the script were at fault (`two_caught_machines_that_keep_returning_halt_nothing`).
`a_group_that_fails_while_its_batch_is_checked_costs_the_others_no_further_pass` now gives its last five steps that one pass more. Its limit for the step with the failure is unchanged. A second reader found that the added time is exactly the one pass that the fix costs, and that the skips are asserted as before.

The same reader had two caught machines return as spares, with three kinds of fault, four pairs of lost hosts and three gaps (`two_caught_machines_that_return_as_spares_halt_nothing_and_cost_no_batch`).
Two that were wrong alike still counted as new processes that agree against an older one. A majority of caught machines now decides nothing, and a spare gives the further opinion. A third reader has read that rule and found no hole. A run of it with further faults did not end in the time at hand.

**newhosts-b1, for which no complete fix is possible.** Take two runs of one script that halves its inputs once a file of its own process exists. In the first, native code creates that file just after the last commit. In the second it never does.
Then all processes end, and new ones start without the file. Nothing that Spareline can read differs between the runs: the log, the checkpoints, the sums, and every pass that a new process can compute. So it must do the same in both.
Going on is wrong in the first, and refusing is wrong in the second, which is every correct script after a stop. A blackout leaves no time to compute a further batch on the old processes, and that batch would only move the example by one step.

With kernels that may be noisy, no fix is possible even if the value changed earlier. Such a run is promised that its passes, its loader and their code may differ from one job to the next. A correct script whose loader gives the second job other inputs
reports the same norms as one that lacks a value. The comparison with the log was first built for all kernels, and [it halted correct runs](a-replay-hides-that-new-processes-differ.md).
A wider bound for such kernels, such as 25%, was not built. It would break the same promise, and would miss every smaller difference.

With exact kernels, if the value changed before the last committed pass and that step is replayed, [the run now halts](a-replay-hides-that-new-processes-differ.md). So it does [after a clean stop](a-stop-hides-that-new-processes-differ.md).

A hidden value that every pass advances makes each host differ from itself. That has [its own page](hidden-state-is-taken-for-noise.md).

**Later.** [Noise is now declared](../declared-noise.md), so hosts are compared with the log whatever their kernels. What is left of newhosts-b1 is a sentence of the contract.
