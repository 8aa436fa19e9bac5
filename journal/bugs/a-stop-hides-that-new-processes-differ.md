# A stop hides that new processes differ

Ids: newhosts-b1, in part, and newhosts-e3.

**How it showed.** A script halved its inputs once a file of its own process existed. The run was stopped and resumed, and the new processes trained on without the file. The job ended with status 0 and other weights.

**Cause.** After a clean stop the checkpoint is of the last committed step. So [no step is replayed](a-replay-hides-that-new-processes-differ.md), and nobody has the weights of a logged pass.

**Fix.** Hosts finish a pass that has begun when the run pauses, and keep its result. A paused run now logs those norms for its older groups, with the batch, the state's digest and the script's last step.
If only new processes compute that step, their norms are compared with the logged ones before it commits, by the rules of the replay. A group that the log lacks is compared with one that has agreed.

`run.stop()` and SIGTERM had such passes already. An operator's stop now lets one more step begin, and pauses as soon as its passes are under way, so the save runs beside them.
Only after the save does a stop wait for a pass, for a bounded time. The same entry covers a pause in which every group gets a new process.

A first form threw away the step in flight of an operator's stop. But `stop` promises to finish that step, and five tests said so.

**Tests.** `test_hosts_that_all_lack_state_in_a_file_halt_the_run_after_a_stop`, which was the expected failure, and `test_the_pass_that_a_stop_throws_away_leaves_no_trace`.
In `testing/sim/tests/bad_data.rs`, those from `processes_that_all_differ_from_those_before_a_stop_halt_the_run` on. The expected failure is now the same script with noisy kernels.

**Cost.** With exact kernels, a stop ends up to one pass later, and an operator's begins its save about a heartbeat later. If a pass hangs, the run has saved and ends 10 s and a step after the stop began, but a launcher waits for that process for up to `user_code_s`.
If that pass ends the only process with the state, the stop needs a replay. A script that perturbs its weights in a pass, as SAM does, is saved only after that pass, and its first try fails with a warning.
A pause writes a few small entries of a new kind, `NextPasses`.
A change between two jobs that Spareline does not see, as in the data, a library or the environment, now halts the second if it changes the norms by more than the tolerance. `--new-settings` goes on.

**Still open.**

- No older group ends a pass of the next step: the run was held before its stop, SIGTERM came during an update or over 10 s before the end of a pass and of the save, every older group evaluated for over 2 s after the last step, or the last older process died in its pass.
  To start a pass then would put it before the save, or need hosts that compute while the run is paused. A process that has died can show nothing.
- None of the logged groups takes part in the first step, the run was rewound, or the script, its arguments or its number of steps have changed.
- Kernels that may be noisy, and `sample_share = 0`. A steady difference of their new processes looks just like missing state, and such runs are promised to go on.
- A value that changed after the logged pass, for which [no fix is possible](a-new-host-trains-something-else.md).

**Attack.** Its author ran it with a blackout, a change of leader, a kill and a second stop during the comparison, and with one faulty machine. That found three holes, which are mended.
A stop logged only the first group to finish, so a difference in another passed. The code after a loop without `steps` saw the `current_step` of the pass that was thrown away.
And by reading, a stream that has ended computes a stand-in batch, which a job with more epochs would not repeat, so that pass does not count as exact.

A second reader found that an operator's stop did not save until an evaluation after its last step was over, because it waited for a pass that the evaluation held up (newhosts-e3). SIGTERM on `spareline run` is such a stop, so a grace period could end unsaved.
The save now waits 2 s for an evaluation (`test_a_stop_saves_during_an_evaluation_that_holds_up_the_next_pass`).
A third reader only read that rule, against a group in which one rank evaluates, a host that dies meanwhile and a change of leader, and found no hole.

That reader found no correct run that it halts. In the simulator, 261 stops by an operator, a script and a scheduler met bad batches in the extra step, a drain, a resize, a rewind, new settings, and the trial of a returning group, also with a kill in it. Each saved and went on.
Real jobs with BatchNorm and dropout were stopped and resumed with another number of threads: with a stream, with loader workers, in bfloat16, with FSDP2, at the end of an epoch, and with more steps on which the loss depends.
Extra passes that raised, hung or killed their process lost no save, at the costs above. Hugging Face, Lightning, torchtitan and FSDP2 on the fake GPU were stopped and resumed without a halt, though nothing showed whether their passes had been logged.
`--from-store` was not run, since a new run has no logged pass. Six simulator tests fail with the comparison switched off.
