# Pre-emption

**Problem.** Slurm's pre-emption, `scancel` and `kubectl delete` send SIGTERM to coordinators and hosts at once. Coordinators went within 2 s,
the hosts found no leader and left after 5 s, and every process exited with 0. In the run that showed it, step 162 had committed and the store had step 100.
With noisy kernels, a job that was requeued on other machines could not get back to step 162.

A coordinator cannot tell from its own signal whether it is being restarted or the job is ending. A restart must stay quick.

## Options

| Rule for a coordinator with a signal | Why not |
|---|---|
| Wait a second to see whether the hosts have it too | Every restart pays that second, and signals that are further apart still lose the step. `kubectl delete` signals pods one after the other. |
| Always serve until the hosts have gone, or for a long time | A rolling restart of five takes five times that long. |
| Go at once if a majority is connected | Three that are signalled together each see the two others, and all go. |
| **Ask the others, and go once a majority says that it stays** | Chosen. |

Among those that go early, take the one that was signalled last. It asked after all the others knew that they would go, so the majority that
answered it contains none of them. That holds for any order of signals, and needs no clock. A restart costs the 100 ms before the first question,
which keep signals that were sent together from causing a change of leader.

Only a coordinator that the majority needs has to guess. It stays while hosts are connected, for 8 s and a step, and the leader's answers prolong that while a host
is leaving or a stop is under way. 8 s is below Docker's 10 s before SIGKILL. The step is added because Python runs a signal handler only between
two bytecodes, so not during a backward pass. The cost is that the coordinator of a run with only one takes that long to restart, while training goes on. SIGINT skips the wait.

## What else was in the way

- **Second signals.** A launcher took a second SIGTERM for "kill them", and so did a simulated host. But a scheduler signals both a launcher and its hosts, and the launcher passes its own on.
  Now a repeated SIGTERM changes nothing anywhere, and only Ctrl-C hurries.
- **`spareline run` saved only a run that was training.** After SIGTERM it now saves a held or paused one too, if this job has trained.
- **The verdict needs a leader.** Coordinators stay 2 s after the last host, but a script may take longer to exit. So a launcher asks as soon as a host has heard of the end, and keeps that answer.
  The Slurm script falls back on the launchers' statuses if the coordinators have gone and have left `stopped.cbor`.
- **The batch script died of the signal**, and Slurm ends a job's steps with its script.

A wrong guess: `srun` answers SIGTERM with "forcing job termination", so it seemed that it would kill the steps and had to be shielded. On Slurm 22.05 the steps of a cancelled or requeued
job lived on for the 10 s for which the test keeps the store away. The likely reason is that the controller takes no more signals for a job that is ending. That would not hold for `scancel --full --signal`, which was not tried.

## The deadline of a stop

[Each new leader gave a stop its time anew](bugs/each-new-leader-prolongs-a-stop.md). The launcher has seen the signal and outlasts the leaders, so it now keeps the deadline.
A fixed deadline would cut short a long save that is getting on, so each shard that is saved prolongs it. The leader's time of the last progress could not serve for that: a new leader
counts the start of its save as progress. The status has a count of shards instead, and only a rise within one term counts.

Hosts that are started without a launcher have only the leaders' limits.

## What a second reader tried

With SIGTERM to every process, a replay from stored sums is finished and saved. At a step that cannot be replayed, nothing is rolled back and the launcher exits with 1.
A leader that is killed just after the signals costs nothing. But [a host that alone outlives the signals](bugs/a-lone-host-with-a-signal-saves-nothing.md) saves nothing.
Relays were not tried.

## Two races in `spareline run`

Each failed CI once. Its coordinators went between its last status and its request for the log, so it left no `steps.jsonl`. And it judged a signal by a status from before training had resumed, so it left without a save.

| Fix | Outcome |
|---|---|
| Also write the steps as soon as the run is seen stopped | A launcher that is 2 s late still finds nobody, and neither does its `stop`. |
| Poll once more before Ctrl-C ends a run unsaved | A poll gives up after 0.5 s, and SIGTERM had the same race. |
| **Wait up to a minute for a leader, and restart coordinators meanwhile** | Chosen. After 2 s it says so, and Ctrl-C ends the wait. |

With the first two, the tests in `crates/cli/tests/by_hand/run_signals.rs` failed five times of five. They order the events with SIGSTOP and a full pipe.

## Tests

`crates/cli/tests/by_hand/preemption.rs`, `python/tests/test_preemption.py`, and the cancelled jobs in `deploy/tests`, on a real Slurm and with stand-ins.
