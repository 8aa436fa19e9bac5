# Groups train with different tensors in a list

Ids: 9c8-loop-9. Found by the independent test of the fix of 9c8-user-15.

**How it showed.** A projection that numpy drew unseeded was in a list, or in a private attribute. Each group trained with its own, and the run exited 0.

**Cause.** Hosts compared only buffers and public attributes.

**Fix.** They also compare private attributes, and what a module's lists, tuples and dicts hold. These may be scratch, so they may differ if the warm-up's gradients have the same bits.

**Tests.** `test_another_order_or_another_unsaved_buffer_is_refused`.

**Cost.** With a sharded model or noisy kernels, scratch from `torch.empty` is refused until `host_local` names it. A run that an earlier version began has no such digests, so its hosts are not compared in these, or in tensors of up to 8 elements.
