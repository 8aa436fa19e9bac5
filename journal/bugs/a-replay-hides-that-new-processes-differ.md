# A replay hides that new processes differ

Ids: newhosts-b1, in part, and newhosts-e1.

**How it showed.** A script halved its inputs once a file of its own process existed. All processes were killed, and new ones trained on without the file. The job ended with status 0 and other weights.

**Cause.** New processes were compared only with older ones. A replay that computes its steps compares them bit for bit with the log, but one that loads stored sums computed nothing.

**Fix.** A commit logs the size of each batch's gradient, if all of its passes were exact. If only new processes take part when a replay loads the sum of the last committed step, each group first computes its batch of that step in an ordinary round of checks.
One that gets the logged norm counts as older from then on, so the existing check deals with the others. If none does, they repeat the pass up to six times, and the run halts unless their noise explains the difference.
A change of the script, of its arguments or of its settings drops the logged results. A host now reads its own group's batch itself for a check, because in a replay nobody could lend it.

The first version also compared the sum of the elements, as other checks do. That halted a correct run in the simulator, whose kernels round otherwise after a restore, but alike in every try, so that no repeat measures it. A new library may do the same. So only norms are compared.

**Tests.** `test_hosts_that_all_lack_state_in_a_file_halt_the_run`, which was the expected failure, and the four tests from `processes_that_all_differ_from_the_log_halt_the_run_whatever_interrupts_their_check` on in `testing/sim/tests/bad_data.rs`.
The transcript `a_lost_lane_is_restored_and_replayed` gained the four lines of one check.

The author had also changed the simulator's model. Its inexact kernels add a thousandth for each restore to every float, alike in every try, and in seeds 652, 663 and 2243 the new check halted such runs. The author gave that check a hundredth of the error.
A second reader rejected that as an eased test: those were correct runs, whose passes D34 allows to differ. The model is as it was, and the system was fixed instead, as the attack below says.

**Cost.** With exact kernels, one pass and two more loads of one sum for each such restore, and about 30 bytes for each group in a commit. A change that Spareline does not see, as in the data, a library or the environment, now halts the run if it changes the norms by more than the tolerance.
So does a faulty machine, old or new, if its group is the only one that is compared. `--new-settings` goes on from that halt.

**Still open.**

- A value that changed after the last committed pass, for which [no fix is possible](a-new-host-trains-something-else.md).
- No step is replayed after a clean stop, after a rewind, or when every group gets a new process without a restore. [Another fix](a-stop-hides-that-new-processes-differ.md) covers most of that.
- Kernels that may be noisy, as on a GPU outside deterministic mode, and `sample_share = 0`. A steady difference of their new processes looks just like missing state, and such runs are promised to go on.
- A stop that is asked before the comparison has ended saves without it, and the next job has no step to replay.
- A difference that leaves the norm alone, or that spares one group's batch, and a job whose arguments change with each start.

**Attack.** Its author tried it with a change of leader, a second blackout and a kill at three moments of the check, and with noise, slow passes and a hang. Random runs showed that a group which a resize had removed at that step made the leader panic, which is mended.

A second reader found two kinds of correct run that it halted, and mended both.

- Passes that need not repeat may differ from the log alike in every try, which no repeat measures. Now only exact passes are compared, and none with `sample_share = 0`, as in the rule for noise. Other runs compute nothing in a replay, as before.
  The test is `passes_may_differ_from_the_log_by_as_much_as_the_run_has_declared`. The author's four tests therefore use a tiny `sample_share` in place of 0, and their noise is that of one group which was exact in its warm-up.
- A stop during the replay could end in the halt, without a checkpoint. Now nothing is compared if the run stops at that step (`a_stop_saves_although_the_new_processes_differ_from_the_log`).

The same reader killed the only host of a script with BatchNorm, dropout and two accumulated passes: with a function, with a function that could no longer load the batch, and with a stream.
Each run ended with the digest of a run without faults, and the body got no `Commit` twice. Loss scaling and pipelines were not run.

A third reader attacked those two repairs, by reading them against a resize, new settings, a rewind, a skip, a divisor and a change of `accept_divergence` at the last committed step, and found no correct run that they halt.
The reader then ran a `for` loop whose body raises once the data of a committed step is gone. Each comparison ended its process, and after a minute the run halted, although its sums needed no data (newhosts-e1).
Now the replay goes on without a comparison once three in a row have been cut short (`a_comparison_with_the_log_that_keeps_ending_its_processes_is_given_up`). That costs such a script three restarts, and after three real faults in that window the new processes go unchecked.
If three restarts take longer than `step_retry_s`, the halt still comes first, and `spareline resume` then goes on.

A fourth reader saw that test fail without the limit, and attacked the limit only by reading. Only a comparison that is cut short counts, one that ends resets the count, and so does each new commit. So giving up can halt no run, and covers only that one step.
