# Dynamic RoPE trains unscaled if the first batch is long

Ids: 9c8-kept-5. Found by the independent test of the fixes for scripts.

**How it showed.** A Llama whose batches all went beyond `max_position_embeddings` trained with unscaled frequencies, or was refused for gradients that did not repeat.

**Cause.** The warm-up put the frequencies back, but not the length that the module remembers. So it never computed them again.

**Fix.** Where they have become a buffer, a hook sets both to the original ones before each call, unless [a longer batch is remembered](9c8-public-9-dynamic-rope-halts-the-run.md). The buffer stays, so stored runs keep their tensors.

**Tests.** `test_dynamic_rope_remembers_the_longest_batch_also_on_a_new_host`.

**Cost.** A stored run of that kind goes on with scaled frequencies.
