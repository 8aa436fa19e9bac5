# Garbage from a collective that nobody waits for

Ids: data-a1, data-a2.

**How it showed.** On the fake GPU, a module summed two ones over its group in its forward pass, and the other rank was killed. The script
read another number than 2 (data-a1). A script that launches a collective with `async_op=True`, and then calls only
`torch.cuda.synchronize()`, gets no exception if it was aborted (data-a2). Neither reaches the weights, because such a pass is thrown away.
Both can reach a log or a file that the script writes.

**Cause.** Spareline raises where the script waits for a collective. In the first case that wait must not block, and in the second there is none.

**Fix.** Blocking inside a module would end FSDP2's overlap of communication and computation, and blocking at the launch of an asynchronous call would
deadlock ranks that launch theirs in different orders. So the check moves to where the script reads (`parallel/reads.py`). While a collective is unconfirmed, each tensor method that
brings a value to the CPU, and each `synchronize`, asks afterwards whether the group's connections were aborted. That also covers the loss of a pass whose
weights FSDP2 had failed to gather. Spareline's own reads are left alone, because a rank of a broken group must still catch up.

**Tests.** `python/tests/test_gpu_aborts.py`, on the fake GPU: the case `module`, and seven kinds of reads in `aborted_calls_script.py`.

**Cost.** With NCCL inside a group, those methods of `torch.Tensor` are replaced by wrappers in Python. A `for` loop that reads from its GPU after a `run.step` whose pass was aborted now
restarts its process. A read on another thread, or through a function such as `torch.equal`, is not checked.

**Attack.** The wrappers were tried with `torch.compile`, `torch.export`, `vmap`, tensor subclasses, and nested and masked tensors, on PyTorch 2.11 and 2.16. They broke `fullgraph=True` under
`with torch.device(...)`, and on 2.11 for a subclass's `to`. They could not be pickled either. The compiler now sees the original methods (`test_guarded_reads_can_be_compiled_and_pickled`).
