# Finding a script's hidden state by its effect

*2027-01-01*

**The problem.** A review of e478ea6 ported outside scripts, and several ended with status 0 and other
weights after one kill. A criterion's buffer gave a bias of 0.659 in place of 0.376, and a target network that
was refreshed every 150 steps gave 6.21 in place of 6.96. A clamp through `.data` was "repaired" as damaged
memory about a hundred times, and ended at 6.0 in place of 3.05. [Our own ports](porting-unseen-scripts.md) had
left five more cases as documented limits. Each lint that we had looked for one shape of mistake.

All of these are now in `python/tests/test_hidden_state.py`, beside correct scripts that look much like them.

## The same batch twice

The warm-up runs its batch a second time, and compares up to 1,024 elements of each gradient. If the bits are
the same, that is all. Otherwise one of two further tests follows:

- **They differ by more than 3%.** That may be set-up, such as a pipeline stage that infers its shapes and draws
  random numbers. Comparing the second pass with a third would excuse that, but also a loop that carries
  something over from the previous batch, because its third pass equals its second. So another batch runs between them.
- **They differ by less.** That may be noise, or a counter that anneals a weight over 10,000 steps. A counter moves the
  gradient the same way each time, so four nearly equal changes in a row are refused.

The 3% is a judgement, not a measurement on a GPU. The review's smallest real difference was 7.6%.

## Changes that begin later

The warm-up cannot see `if step == 1000`. We weighed three ways to find it.

- **Run a warm-up pass as if it were the last step.** That would refuse at the start, but it also sets the script's
  own variables too early, and so would make a correct script wrong. We did not build it.
- **Adopt what all hosts do alike.** Modes already travel with the gradient. Other attributes would have to be read in
  every step, and many are the lengths of caches, which a host must not take without the cache. A write through `.data`
  cannot be adopted at all: a host that catches up, and a restore from stored sums, never run the loop. We did not build it.
- **Watch cheaply, and test a suspect.** We built this. An attribute, a mode or a tensor outside the model that has changed is
  only a suspect. Before the next step the host runs its warm-up batch with and without the change, while the others wait.
  Only a gradient that depends on it is refused. So `>=` passes where `==` does not, and so do a note of the best score and
  a copy of the model for evaluation.

Such a refusal ends a run that has been training, so noise must not cause it. Our first version measured the noise from
one repeated pass. It now repeats both sides twice. They must repeat exactly, or differ by ten times their noise.
The first version also missed a criterion's buffer, because the buffer's own drift passed for noise. Each pass now restores it.

At first a refusal ended only its own host. But a launcher goes on without a refused host that it has restarted before, and spares
lack the very change that was refused. So such a refusal now halts the run.

An average of the weights feeds no gradient, so no such test finds it. It is found on the heap, as a tensor that is close
to one of the model's weights, keeps changing, and never equals a value that the weight has had. The last condition excuses
a copy for measuring the size of an update. One search took 0.09 s of CPU time among 500,000 objects.

## Clipping

The old test made the gradients huge, and refused a result below 256. That cannot work in float16, where a fixed loss scale of 1,024
leaves less than that. It now runs at two sizes and asks whether the result was halved too, which needs no threshold.
Each step notes the gradients' version counters and compares part of one gradient before and after, and a new kind of edit
repeats the test. That made the patch of torch's clipping helper needless. One step with the clipped gradient commits before the refusal.

## A write or a flipped bit

The two look alike to one host, and tests flip bits through `.data`, so it would not do to watch for `.data` itself. Instead a host that
finds a change leaves its two digests in a store of its lane. Another host with the same two digests shows that it is the script.
The digest is linear, so a host can also tell whether a single flipped bit explains the change, which helps a group that trains alone.
The message cannot name the tensor. That would take a digest of each tensor in every step.

## What each check alone catches

| Check | Only it catches |
|---|---|
| The same batch twice | Variables, iterators and generators of the script's own |
| Enlarged gradients | Clipping and noise, which are the same in every pass |
| Suspect attributes and modes | A value that is set once at a later step, and `eval()` after the step |
| The search of the heap | An EMA, a slow target network, a `GradScaler` |
| Counting attributes | A counter that the gradient does not depend on yet |
| Stray writes | `.data` writes that begin after the warm-up |

## The other tricks

| Trick | Outcome |
|---|---|
| The patch of clipping, and its reading of a stack frame | Gone. |
| A stack frame for the size of a gathered object | Gone. A pickle and a zip file say where they end. |
| Two searches of the heap | They share one function. An EMA cannot be found in another way. |
| The trace function for `break` | Kept. Python ignores what a closing generator raises, so without it the code after the loop runs on half-trained weights. |
| Unlocking libtorch's mutex after a fork | Kept. Sharing batches on a worker's main thread would cover only the loaders that Spareline builds. |

A second warm-up pass also exposed a bug of ours. Under an `autocast` around the whole loop, cached casts of the weights outlived a resync.

With 300 parameters, the checks take about 0.45 ms of the thread's CPU time in the median step, against 0.24 to 0.28 ms at e478ea6. That was
measured on a loaded machine. The tests of Hugging Face, Lightning, torchtitan and the parallel layouts ran no extra pass after their warm-up.

## What is still not seen

A variable of the script's own that first matters at a later step, as in `if step == 1000: weight = 0.5`. Only a comparison of a new host
with an old one shows it. To make one at every rejoin would stall the run for a pass, which we project at 0.2% of Kestrel's time (40 a day, 5 s each).
So it is left to the sampled checks. When they catch newer hosts twice in a row, their reason names the script.

## A new process beside an old one

This choice [was later reversed](bugs/a-new-host-trains-something-else.md): every new process is now checked.

None of the checks above sees a plain variable that first matters at step 30. Only a comparison with a process that has not
run step 30 does.

| Way | Cost | Verdict |
|---|---|---|
| Check every group that returns | About 1.5 steps for each fault: 0.35% at 40 faults a day and steps of 5 s, by arithmetic | Too dear for a rare mistake. |
| The joiner computes another group's batch while it is still out | One more step without that group | It needs the joiner to hold a state for a whole pass, and the rejoin is meant to copy it once, at the last moment. Not built. |
| **A return brings the next sampled check forward** | Nothing in the long run, because the following sample comes as much later | Chosen. |

At Kestrel a sample is due every 750 steps and a fault every 430, so most samples now fall on a new host. A run's first sample
must still wait for a tenth of its interval, or a test of 40 steps would pay 4% for it. A run of a few hundred steps with a fault
does pay 1.5 steps that it did not pay before. Drills are unchanged, as simulated hosts have no script.

One catch cannot tell the machine from the script, so it no longer says that the gradient was wrong, and the replacement is checked
whatever the budget says. With two groups nobody can be blamed, and until now only a counter showed the difference. The status now warns.
