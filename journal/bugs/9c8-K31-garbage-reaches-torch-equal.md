# An aborted collective's garbage reaches `torch.equal`

Ids: 9c8-K31. Found by the project's list of known issues.

**How it showed.** After an abort, `torch.equal` and `torch.allclose` answered from garbage, where the tensor's own methods raise.

**Cause.** Only the methods were guarded.

**Fix.** The functions `equal`, `allclose` and `is_nonzero` are guarded too, and TorchScript is told what they stand for.

**Tests.** `aborted_calls_script.py`, on the fake GPU, and `test_guarded_reads_can_be_compiled_and_pickled`.

**Cost.** A call in Python around each.

**Still open.** An extension, a function that was imported by name, and a thread of the script's. An exception in a thread that prefetches batches would end it, and the loop would wait for it for good.
