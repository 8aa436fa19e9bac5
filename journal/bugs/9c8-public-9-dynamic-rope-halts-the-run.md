# Dynamic RoPE halts the run

Ids: 9c8-public-9. Found by the restaging of other projects' public reports.

**How it showed.** A Llama halted at its first batch beyond `max_position_embeddings`, unless the warm-up's batch was as long.

**Cause.** The module remembers the longest batch that its process has seen, in a buffer and an attribute that no checkpoint has.

**First fix.** A hook put both back after each call. A long batch after a longer one then got its own frequencies, where plain PyTorch keeps the longer one's.

**Fix.** The length and its frequencies lie in a buffer of Spareline's own, which travels with the gradient. Each commit takes the lowest group's, as DDP takes rank 0's buffers.
It holds zeros while nothing is remembered. Zeros add nothing to a digest, so stopped runs of earlier versions go on.
One group, and groups whose batches have equal lengths, get the bits of plain PyTorch.

**Tests.** `test_dynamic_rope_remembers_the_longest_batch_also_on_a_new_host`. By hand: Gemma 3 in two groups, and runs that the version before had stopped.

**Cost.** Some hundred bytes in each sum. So the stored sums of an earlier version do not fit such a model: stop the run cleanly before the upgrade.

**What cannot be the same.** Training forgets what an evaluation or `on_step` has seen, since only some hosts run those. A balanced run remembers nothing, since its weights would otherwise depend on which group computes a micro-batch.

**Not taken.** The module's float for its mode needed no room in the sum, but a float32 cannot hold both that and a real length.
