# The user's loop pulls batches, and its body only computes a gradient

2027-01-01

**Problem.** A host must do much that a training loop never does: wait as a spare, install shares,
apply steps that it did not compute, and compute other groups' batches in a replay. The user should
change about five lines.

**Options.**

1. *A callback*, `run.train(compute)`. It is the simplest to get right, as we could catch its
   exceptions. But the loop is turned inside out, and every script has to be rewritten.
2. *Wrap the optimizer*, as torchft does. The loop keeps its shape, but it also keeps the choice of
   the batch, so a replay cannot ask for another group's.
3. *A generator.* `run.batches` serves every task but `Compute`, and yields for that one.

The generator won, at two costs.

- It cannot catch what the body raises. That decided how FSDP2 survives: see `fsdp-on-zeros.md`.
- Nothing stops the body from changing state, and a counter that it advances would differ between a
  worker and a follower. To the leader that looks like damaged memory on every host, in every step.
  So the first pass is a rehearsal, and each pass compares the extras, and on a changed digest
  autograd's write counters, in order to name the culprit. The rehearsal also takes compiling and
  autotuning out of the first step that other groups wait for.

**Wrong guesses.**

- The first `Install` digested the whole state after each batch of shares, which is quadratic in a
  resync. The digest now waits until the host asks for it.
- A host whose model differed was refused, restarted and refused again, while the others trained on
  without it and nobody read the error. `spareline run` now ends if a node's first process is
  refused, and does not restart a later one.
- On two busy cores, three interpreters came up 3.6 s and 1.6 s apart, and the run began with one
  group: the leader waited 3 s for the next host. It now waits three times as long as the first host
  took to come, up to 20 s.
- `accept_divergence` was fixed by the log's first entry, so a run that had stopped on a divergence
  could not be told to accept it. A leader now logs the keys that may change.
