# A broken crew finishes its pass on zeros

2027-01-01

This design gave wrong answers, and [has been replaced](replacing-a-rank.md).

**Problem.** When one host of an FSDP2 group dies, its mates are inside a collective. They hold the
right state for their ranks, so only the replacement should have to resync. But FSDP2 keeps its
process group for good, and a failed collective raises in the user's loop.

**Options.**

1. *Restart the whole group.* Simple, and every fault then moves the whole model.
2. *Catch the exception and reset FSDP2.* The user would have to write the `try`, since a generator
   cannot catch for its loop, and a mate that stands still raises nothing until Gloo's timeout.
3. *Never raise.* FSDP2 gets a process group of ours, which passes each collective to the present
   crew's real one, on another thread. If that fails or the leader cancels the pass, this and all
   later collectives give zeros. The pass ends as usual, and its gradient is dropped.

The third won. `test_fsdp2_under_the_same_faults` shows a mate keeping its process through a zombie,
a kill and a hang, and the weights matching a plain process bit for bit. It passed on PyTorch 2.11
and 2.16, with Gloo. The rehearsal runs on the same zeros, so it needs no mates.

**What it costs.** A collective that was abandoned keeps a thread until its peer closes, or for 30
minutes. FSDP2 cuts its shards by rank once, so a host that is given another rank runs its script
again. Letting every host pose as rank 0, whose padded shard fits any rank, would avoid that. We did
not build it: initializing a model from the meta device needs the true rank.
