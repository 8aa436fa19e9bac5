# Groups train with different unsaved buffers

Ids: 9c8-user-15. Found by the independent test that ported real programs.

**How it showed.** A random projection that numpy drew was in a non-persistent buffer. Each group kept its own, the model learned nothing, and the run exited 0.

**Cause.** Hosts compared only the parameters and the persistent buffers.

**Fix.** Each host reports the digests of its other buffers, and of the tensors that are public attributes, with its settings. The leader refuses a host with others, and names them. `host_local` exempts one.

**Tests.** `test_another_order_or_another_unsaved_buffer_is_refused`.

**Cost.** A resume that computes such a table otherwise, even in its last bits, needs `--new-settings`. Private attributes, sharded tensors and modules outside the model are still not compared.

**Not taken.** As facts they could never change, but a longer rotary table is an ordinary change of settings.

**Attack.** An independent test found that a placeholder from `torch.empty` was refused (9c8-loop-1). Now a cache that the warm-up replaces is not compared, and tensors of up to 8 elements may differ if the warm-up's gradients have the same bits. So a small one that only later steps read is missed. A sharded model, whose new ranks skip that pass, is still refused, and so is one with noisy kernels. The hint names `torch.empty`.
