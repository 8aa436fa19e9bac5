# A replay hides that new processes differ

Ids: newhosts-b1, in part.

**How it showed.** A script halved its inputs once a file of its own process existed. All processes were killed, and new ones trained on without the file. The job ended with status 0 and other weights.

**Cause.** New processes were compared only with older ones. A replay that computes its steps compares them bit for bit with the log, but one that loads stored sums computed nothing.

**Fix.** A commit logs the size of each batch's gradient. If only new processes take part when a replay loads the sum of the last committed step, each group first computes its batch of that step in an ordinary round of checks.
One that gets the logged norm counts as older from then on, so the existing check deals with the others. If none does, they repeat the pass up to six times, and the run halts unless their noise explains the difference.
A change of the script, of its arguments or of its settings drops the logged results. A host now reads its own group's batch itself for a check, because in a replay nobody could lend it.

The first version also compared the sum of the elements, as other checks do. That halted a correct run in the simulator, whose kernels round otherwise after a restore, but alike in every try, so that no repeat measures it. A new library may do the same. So only norms are compared.

**Tests.** `test_hosts_that_all_lack_state_in_a_file_halt_the_run`, which was the expected failure, and the four tests from `processes_that_all_differ_from_the_log_halt_the_run_whatever_interrupts_their_check` on in `testing/sim/tests/bad_data.rs`.
The transcript `a_lost_lane_is_restored_and_replayed` gained the four lines of one check. The expected failure is now the same script after a clean stop.

The simulator's model changed too, and that has had no second reader. Its inexact kernels add a thousandth for each restore to every float, alike in every try. In seeds 652, 663 and 2243 the new check halted such runs.
No check can tell a steady change of the norm beyond the tolerance from missing state, so the promise that passes may differ from one run to the next is now bounded. A group's check of its own batch gets a hundredth of that error, and all other passes are as before.

**Cost.** One pass and two more loads of one sum for each such restore, and about 30 bytes for each group in a commit. A change that Spareline does not see, as in the data, a library or the environment, now halts the run if it changes the norms by more than the tolerance.
So does a faulty machine, old or new, if its group is the only one that is compared. `--new-settings` goes on from that halt.

**Still open.**

- A value that changed after the last committed pass, for which [no fix is possible](a-new-host-trains-something-else.md).
- No step is replayed after a clean stop, after a rewind, or when every group gets a new process without a restore. Nobody then holds the weights of a logged pass.
  For a stop, the old processes could compute the next batch and log the result. That was not tried: it adds a pass to a stop that may have only seconds.
- A difference that leaves the norm alone, or that spares one group's batch, and a job whose arguments change with each start.

**Attack.** Only by its author, with a change of leader, a second blackout and a kill at three moments of the check, and with noise, slow passes and a hang. Random runs showed that a group which a resize had removed at that step made the leader panic, which is mended.
