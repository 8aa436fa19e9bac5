# Taking Spareline's work off a GPU's critical path

2027-01-01

*`fast_cuda` has since been replaced by [an exchange on the device](buckets-during-backward.md).*

**Problem.** On one H200, a development build made a 126 ms step of an 86-million-parameter GPT 72 ms
longer. A reading of the code showed what stood between the backward pass and the next forward pass,
one after another, for 343 MB of gradient and 1 GB of state:

1. The whole gradient went to the host.
2. The state was digested with torch's own operations: a join, an `arange`, an addition, a product and
   a sum, mostly in 64 bits. That moves about fifteen times the state's bytes.
3. The host divided the sum into a second buffer, and only then did that go to the device.
4. Python described and hashed every parameter's optimizer state anew, with the GPU idle.
5. The state was digested again.

With `exchange="nccl"` the gradient also came straight back up, and the sum went down and up.

**What we know of the result.** Nothing of its speed: no GPU could be had while this was written, so
there is neither a profile of the old code nor a run of the new. Two scripts were ready for both;
`benchmarks/gpu/run.py` has since replaced them. [The guide](../docs/KNOWN-ISSUES.md#not-tested)
says how far the new code was tested without one.

**So it is off by default.** The two sections below describe `Run(fast_cuda=True)`. At first it was
the only way on a GPU. A second reader found no race in it, but streams that do nothing cannot show
one, and a race here is a wrong but finite gradient, which no vote catches. The default is
again what ran on the H200: one copy each way, division on the host, and digests by torch's operations.
It waits for each copy, where `c5bfb10` digested meanwhile. `fast_cuda` should become the default once
`FAST_CUDA=1 pytest python/tests` has passed on a GPU and the benchmark shows a gain.

## Copying early is a guess, so it is checked

Gradients leave in buckets of 16 MiB or more, on a side stream, from autograd's hooks. But a hook
cannot know that a gradient is final. The loop may call `backward` again, or edit `grad`.

| Option | |
|---|---|
| Have the loop say which pass is the last, as DDP's `no_sync` does | A loop that forgets, or edits `grad` afterwards, silently sends something else. |
| Trust autograd's version counters | `grad.data.mul_()` does not move them. |
| Guess, then compare the bits | Chosen. It costs a few passes over the gradient in device memory. |

A bucket leaves when its gradients have been added to as often as in the last step. `run.step` packs
all buckets again and copies those that differ once more, so the hooks decide only the speed.

## The rest

- **The digest is one Triton kernel** over a table of addresses, which is kept until a tensor moves.
  It is queued behind the backward pass, and Python's own checks run while the GPU is still busy.
  Where Triton cannot compile, torch's operations remain, with a warning.
- **Bytes that the device still holds are not uploaded**: the sum of a lone group, and both the part
  and the sum under NCCL. This goes by the memory's identity. Any other sum goes up in chunks, one on
  the bus while the next is joined. A run of one group therefore says little about a run of several.
- **The device divides**, by a tensor. Given a number, torch multiplies by its inverse there, and three
  groups would get other bits than on a CPU.

## What we did not do

- **Send to other groups during the backward pass.** A guess that a peer has added up cannot be taken
  back without a new epoch. So the exchange itself is still on the critical path, and with large
  gradients over TCP we expect it to be the largest part.
- **Digest while computing.** It would win the row that we [lose to torchft](beside-torchft.md). But a bit
  that flips after the digest has read it, and before the pass does, would reach a commit. The check
  has to follow the last read. That row's eight hosts read 8 GiB in 68 ms from one machine's memory.

## What reading and testing found instead

- **A flip between the vote and the update passed for part of the update.** The trainer skipped that
  digest, because "the next vote shows it". It does only if there is another group to differ from, and
  the window is as long as the exchange. Every trainer now gives it. On a CPU this costs one more pass
  over what is trained, in every step.
- **Finite gradients could add up to infinity and be committed**, over Gloo or NCCL. Only Spareline's own
  exchange checked its sum.
- **An `on_step` that changed a frozen parameter** would have looked like damaged memory on every host.
  It is now refused by name.
- **A host could abort after its last step**, when a process group's thread was still at work as Python
  shut down. With those threads at the lowest priority on a busy machine, 3 of 36 processes did.
  None of 108 did once the threads were joined first.
- **The lane threads needed no change for TLS or a cap.** But four groups that filled 500 Mbit/s links
  with a 32 MiB gradient, all one tensor and so one share, took 183 s to take a spare in. After
  [the pacer](sharing-a-link.md) gave shares more than a trickle, it took 5 s. Each is one run on a busy machine.
