# Sound scripts that stay refused

Ids: 9c8-K27, 9c8-K79 and 9c8-K82, from the audit of the known issues, and four halts that later tests have found. These are arguments from the code. No fix was built.

In each case a sound script and a wrong one show Spareline the same thing, and a refusal loses nothing.

| The sound script | The wrong one that looks the same |
|---|---|
| Resumes with other initial weights, which the checkpoint replaces (K82) | It keeps a copy of them outside the state, as DPO's reference model is. The initial digests are all that guards that copy. A restore to step 0 needs them too. |
| All-reduces its gradients, and divides by a world size of 1 that it read earlier (K79) | It sums and never divides, so under DDP its gradient is larger by the number of ranks. Both give the same in the pass that pretends to have more ranks. |
| Returns each tensor-parallel rank's peak memory from an evaluation | It returns each rank's count of right answers, for a split vocabulary, which must be added up. Both differ between the ranks and repeat. |
| Reports a loss that includes a coarse clock | Its machine computes a wrong loss beside a right gradient. The warm-up is too short to see the clock move. |
| Has an unsaved `torch.empty` tensor that no pass reads, in a sharded model or with noisy kernels | It reads a tensor that it has drawn without a seed. Only equal bits of the warm-up's gradient tell them apart, and a rank that replaces another skips that pass. |
| Creates its EMA from shards in `on_step`, after `--from-store` from an unsharded run | It creates that from `full_tensor()`, which works today. The load comes before either has run. |

**K27 is the reverse.** To demand that both of the first two batches keep their shapes would refuse the resume after the repair of a bad sample among them. A function that uses `indices` is checked by its sizes in any case.
