# An aborted collective gives the script garbage

Ids: gradients-1.

**How it showed.** On the fake GPU, a rank was lost while its mate gathered weights or summed a held-out loss. The mate saved a file
of NaNs, or stopped the run early on half of the loss, and the job exited 0.

**Cause.** NCCL returns once it has queued a collective. An abort ends the kernel with whatever is in its buffers, and nothing raises.
Spareline checked for that after its own collectives, and not after the script's.

**Fix.** `Router._confirm` follows each synchronous call and each way to wait for a `Work`. It waits for the current stream, and raises
if the connections were aborted. A kernel that is aborted on one rank can pass garbage to a rank whose own kernel then ends normally. No
rank aborts sooner than half a second after the leader's word, so a collective that ends over a quarter of a second after it counts as
aborted too. `parallel/overlap.py` exempts the forward pass, the backward pass and the optimizer, whose results Spareline checks itself.

We did not patch `Tensor.item` and its relatives to cover the loss of such a pass. Tensor subclasses find their overrides by the
identity of those methods, so that would change correct scripts.

**Tests.** `python/tests/test_gpu_aborts.py` aborts each kind of call after its launch, and kills a rank during an evaluation and a pass.

**Cost.** Evaluations, exports and the set-up no longer overlap their collectives with the CPU's work. In a pass, each collective that the
script calls outside any module waits for the GPU, as `.item()` does. Each wait in a pass also looks at the caller's stack, which takes
about a microsecond. We have not measured any of this on a real GPU.

**Attack.** The guard against a peer that aborts first now has a case in `aborted_calls_script.py`, which fails without it. Two ways to
read garbage remain, and [are open](garbage-from-a-collective-that-nobody-waits-for.md).
