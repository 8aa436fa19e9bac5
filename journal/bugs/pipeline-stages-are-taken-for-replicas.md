# Pipeline stages are taken for replicas

Ids: gradients-2.

**How it showed.** Each rank built its own stage after `torch.manual_seed(0)`, and called its layer `layers.0`. The export lacked two of the
four trained tensors and exited 0. The clipping norm was 1.428 in place of 1.988.

**Cause.** Two ranks counted as replicas of a parameter if its name, its ranges and its initial values were equal. Gradients were compared only
between ranks with different batches. `export` kept the first of several copies without looking at the others, and `--from-store` the last.

**Fix.** Ranks with one batch are refused in the warm-up if their gradients for such a parameter differ by more than 1% of the norm. Blocks that
begin as the identity have equal first gradients too. So they are also refused if one sends the other activations, and no collective
between them is large enough to add up that gradient. Copies can still drift apart later, as under an optimizer that differs by rank. So `export`
fails if two copies of a parameter differ, unless it is given `--first-copy`. `--from-store` gives each rank its own copy, and refuses another layout.

**Tests.** `test_a_layout_that_looks_like_another_is_refused` and `test_stages_may_tie_a_weight` in `python/tests/test_mesh.py`,
`copies_of_a_parameter_must_agree` in `crates/store/tests/suite/export.rs`, and `test_each_rank_gets_its_own_copy_or_is_refused` in `python/tests/test_from_store.py`.

**Cost.** Ranks whose optimizer keeps copies equal although their gradients differ need `skip_checks("replicas")`. If kernels that are not
deterministic let replicas drift by rounding, the export needs its flag. The export reads back what it has written of each replica.

**Attack.** Tensor parallelism with sequence parallelism, whose norms have partial gradients, is accepted. So are torchtitan's `fsdp+tp+ep`, `fsdp+cp+ep` and interleaved `tp+pp`. Replicas were refused if a gradient was nothing but rounding, as that of a key's bias is
with kernels that are not deterministic. A gradient below a thousandth of the rank's whole is now measured against that thousandth (`test_replicas_may_differ_in_a_gradient_that_is_only_rounding`).
