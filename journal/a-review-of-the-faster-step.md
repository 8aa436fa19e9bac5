# A review of the faster step

2027-01-08

**Problem.** The update, the exchange and [the check for edited gradients](what-the-checks-cost.md) were rewritten on one day. A reader who had written none of it
looked for ordinary scripts and faults that get a wrong result, a false refusal or a restart loop, and ran them against plain PyTorch.

## What broke

| Case | What happened | Fix |
|---|---|---|
| SGD is resumed with `--new-settings`, and its momentum goes from 0 to 0.9 | The update was prepared before the settings changed. SGD made its momentum in the prepared lists, and the next step began without it. The weights were wrong. | The first step with new settings is left to the optimizer. |
| The script keeps a tensor of its own in the `state` of SGD or Muon | Any entry counted as the whole state. The momentum then lived only in the prepared lists, where no digest, resync or checkpoint saw it. | Those two need `momentum_buffer` itself. |
| bfloat16 weights, with any optimizer but a fused Adam | The aliases kept their `grad`, so a copy of the gradient lasted through the next pass. The warm-up leaves no room for that. | It is dropped after the step. |
| One of three groups is evicted | A sound group followed a third of a second later, in every run. It had to store its first sum, and `SumStore::submit` dropped a placeholder that waited 2 s for a thread. Every host did that once, but most in step 1, where the leader is patient. | The placeholder has no queue. |

Our first guesses at the last one were the machine's load, a change of lead, and Python's lock. A backtrace of the silent host showed the cause.
The test of that very fault had passed: it demands the right weights and no restore, but counts no evictions, since a busy machine causes some.

## What held

- **Optimizers.** 353 drawn scripts on a CPU and 88 on the fake GPU had the bits of plain PyTorch after ten steps with a new host in the middle, and no update wrote to its sum.
  They drew from all 13 prepared optimizers, `foreach`, `fused`, `capturable`, their flags, a tensor as the rate, two parameter groups, schedules of the rate and the momentum,
  bfloat16 and mixed types, clipping, a hook that edits, missing gradients, freezing, and a state that is cleared.
- **Edits.** Seven kinds of late edit were refused before they committed, and three more under FSDP2. Twelve harmless bodies, among them a compiled step, compiled autograd,
  reentrant checkpoints and a backward pass on another thread, had plain PyTorch's bits and compiled no more often. FSDP2 and HSDP with deferred reductions or varying micro-batches caused no restart.
- **Totals.** Cancelling, huge and subnormal gradients, and a guess full of NaNs, were never taken for damage, under both reductions with two and three hosts. NaNs and infinities gave no sum.
- **Flips.** With two and three groups, damage to the staged sum, its norm, an unread moment or a count of steps left the reference's weights.
  Two groups tie after damage to the sum or the norm, and replay the step. A sum that is damaged before it is stored has two copies that differ, so no replay loads it.
  With noisy kernels that step is rolled back.
- **Addresses.** By reading only: each copy of a module's attributes holds the objects that it stands for, so their addresses cannot be reused.

## What still commits

Damage to a gradient that the script does not hold commits if its bucket has not left yet, or leaves again because the pass has reached a rare parameter. We staged both.
The old check, which read every gradient, covered both.

## The changed tests

- The backend's all-reduce no longer has to show a flip of bit 2 that reaches all hosts alike. That is the price of reducing once.
- The exchange's norm on a GPU had been allowed an error of 1e-7. For the ordered exchange it is 1e-12 again.
- The test of a slow digest on another thread went with that thread. `each_batch_is_read_once_before_its_update_and_once_after` covers the thread that replaced it.
- Optimizer state of another shape than its part is now saved, so its test demands a refusal only in another layout.
- The others are as strict as they were.
