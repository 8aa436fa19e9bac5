# Garbage from a collective that nobody waits for

Ids: data-a1, data-a2. Both are open.

**How it showed.** On the fake GPU, a module summed two ones over its group in its forward pass, and the other rank was killed. The script
read another number than 2 (data-a1). A script that launches a collective with `async_op=True`, and then calls only
`torch.cuda.synchronize()`, gets no exception if it was aborted (data-a2). Neither reaches the weights, because such a pass is thrown away.
Both can reach a log or a file that the script writes.

**Cause.** Spareline raises where the script waits for a collective. In the first case that wait must not block, and in the second there is none.

**Fix.** None yet. Blocking inside a module would end FSDP2's overlap of communication and computation. Blocking at the launch of an
asynchronous call would deadlock ranks that launch theirs in different orders. A script is safe if it logs `Commit.loss`, and waits for each `Work`.

**Tests.** Two expected failures in `python/tests/test_open_bugs.py`, which need the fake GPU.
