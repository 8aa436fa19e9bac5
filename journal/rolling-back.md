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

## What remains

- The wait's clock is the leader's own. An election begins it anew, which errs towards waiting.
- One faulty machine can make the comparison fail, and halt the run.
- A replay from over 10,000 steps back, or from an old pin, compares only its first step. The later ones are applied if the hosts say that they are exact, and are checked once the log has digests again.
