# Rolling back what cannot be replayed

## The problem

A replay applies stored sums, so it needs no deterministic kernels. But the sums are only on the hosts' disks, and a step without its sum
had to come out bit for bit, or the run halted. On GPUs it never does. A stress test with a relative noise of 1e-6 in the gradients found these halts:

| After a blackout, with the log and the store intact | What happened |
|---|---|
| All hosts' disks are new, or two of three, or only the sums are lost | A halt after 21 to 25 s |
| No disk is lost, but one machine boots 200 s before the others | A halt after `sum_holder_s`, so the returning disks found no run |
| The job is requeued onto other machines | A halt after 140 s |
| Two of four hosts are 24 s late, with the two newest checkpoints | One host applied another step 41 than had committed, and showed it to `on_step`. Then a halt. |

`accept_divergence` was no way out. It waited for nobody, and gave 22 committed steps other weights although their sums came 60 s later.
Plain PyTorch goes on in all of these cases.

## The rule

A step without a sum is computed once and compared with the log before anyone applies it. The same bits go on. Other bits wait for absent
holders, and then one entry abandons the later steps and gives their batches back. [CHECKPOINTS.md](../docs/CHECKPOINTS.md#rollbacks) has the waits and the bounds.

## Options

| Option | Why not |
|---|---|
| Upload the sums | They are 1.6 TB for each step of a model with 400 billion parameters. |
| Accept a divergence by default, after a wait | A committed step gets other weights. Every record that is keyed by a step then needs a digest, and the simulator needed a second model of the state to follow it. |
| Pause without limit | A requeued job would never go on, because its former machines never come. |
| Rewind to the checkpoint | It throws away the sums that do exist, and skips the batches. |

**Whether a step can be computed exactly is tried, and not predicted.** The plan was to trust the hosts' word that their kernels are exact, and to compare the first *redone* step with the log.
But a script with a noise of its own on a CPU counts as exact, and so does a deterministic job that is requeued onto another kind of GPU. Both would have applied
other bits under a committed number. And a redone step may have other groups than the abandoned one, so it has nothing to be compared with. One pass of the logged step, which is never applied,
answers both questions, and lets a lucky noisy run go on. It costs one step's time for each outage. The log keeps a fingerprint and the batches' norms
for as long as it keeps a step's digests, and for the first step after each checkpoint. The backend's all-reduce never counts as exact, since no vote carries the bits of its sum.

**The target is any step, and not only a checkpoint.** A replay could already arrive at a step that a rewind had left, and give the hosts' state the rewind's number.
A rollback uses that, so nothing is loaded twice. The next step is saved at once, as after a rewind.

**A skipped batch is remembered by its position in the data.** Counting skips would not do: after a rollback the count would pass over the first batch that comes back, which is sound, and train on the bad one.
The same set keeps an operator's rewind to an abandoned checkpoint from training its batches twice. A resize among the abandoned steps is made again at the rollback.

**One count stops every loop.** Failed updates, lost votes, hangs and exceptions are each counted by step, and forgotten at a commit. Redone steps commit, so
a fault that kills every host at one update would be rolled back for ever. Changing each counter would miss the next one. So the run halts at the fourth rollback from one count of updates.

**`accept_divergence` is gone.** What remained of it was an operator's consent, which is now `spareline roll-back`. That is given once, and not left in a configuration.
If even stored sums lead to other weights, as after a change of the optimizer, the order replays nothing, and redoes all steps since the checkpoint.

**`spareline hold` prolongs the wait,** because a held run trains nothing anyway. A stop never rolls back, since the next job may bring the disks.

**An exact replay from step 0 is left alone.** It is no rollback, and takes any checkpoint that comes back. The status now says that `--from-store` is quicker.

## What a second reader found

Each of these was staged first, and its test fails without the fix.

| Counterexample | What happened | The rule now |
|---|---|---|
| `spareline run --roll-back` is left in a job script, and a stop's checkpoint cannot be read at the next start | It rolled back to step 0 at once. | The flag counts only if the log has met such a step since the last commit or confirmation. |
| An order is not needed, since the sums come. The run is held, and then saved or stopped. | The order stood until the next commit, and gave up that save at the next blackout. | A confirmation ends it. |
| A run was stopped under a release without rollbacks | Nothing counted as confirmed, and no host as a holder. | The upgrade confirms its newest checkpoint. |
| The holders of a sum come back, fail again before it is fetched, and return five minutes later | A rollback with the sum at hand, because its two minutes of retries were used up. | They begin anew once it has been missing. |
| A second blackout, 30 minutes after the first impasse and before any commit | No wait at all | The wait begins anew when the hosts lose the replay's state. So the 30 minutes count from each load. |
| The script has changed, and holders are absent | The status promised a rollback and suggested `roll-back`, which overrides the halt. | It names the change. |
| The script changes while the run waits, and the job is killed and restarted | The earlier processes' comparison stood. | A new process in a group that made it has it made again. |
| The loss has fallen since the rollback's target | The running means stayed, so with a spike factor sound batches would be skipped. | They are forgotten, as at a rewind. |

These held: two rollbacks among resizes, skips and absences; a lost checkpoint that a rollback has pinned, beside a drain and a stop; both trainers against the plain ones;
rollbacks before and after a `--from-store`, with a loader and a stream; an export from the store alone; and a changed update at the last step of a held run.
Owed evaluations, `run.stop()` and the size of the log's record of passes were only read. That record has at most 10,000 steps of 8 bytes for each group, and one more step for each checkpoint.

## What remains

- The wait's clock is the leader's own. An election begins it anew, which errs towards waiting.
- An order that was not needed stands in a held run until a save, a stop or a commit. A pin does not end it.
- A run that is continued from the store does not know which later batches a rollback's abandoned steps had skipped, and has to find them again.
- One faulty machine can make the comparison fail, and halt the run.
- A replay from over 10,000 steps back, or from an old pin, compares only its first step. The later ones are applied if the hosts say that they are exact, and are checked once the log has digests again.
