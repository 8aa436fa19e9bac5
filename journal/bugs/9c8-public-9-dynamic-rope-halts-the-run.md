# Dynamic RoPE halts the run

Ids: 9c8-public-9. Found by the restaging of other projects' public reports.

**How it showed.** A Llama halted at its first batch beyond `max_position_embeddings`, unless the warm-up's batch was as long.

**Cause.** The module remembers the longest batch that its process has seen, in a buffer and an attribute that no checkpoint has.

**Fix.** A hook puts both back after each call, so the frequencies follow from that call's length on every host. To save all small unsaved buffers instead would change the digests of stored runs, and still leave the attribute out.

**Tests.** `test_dynamic_rope_follows_each_batchs_length_also_on_a_new_host`.

**Cost.** A long batch right after a longer one gets its own frequencies, where plain PyTorch keeps the longer one's. The log says so. Only runs that used to halt are affected.
