# An all-to-all without sizes fails on PyTorch 2.13

Ids: 9c8-outside-6. Found by the independent test of outside assumptions.

**How it showed.** On NCCL, `dist.all_to_all_single` raised "NCCL operation in progress", and so did the example of expert parallelism.

**Cause.** The older backend needs the sizes, which were added only to `alltoall_base`. 2.13 has that backend, but calls the method `all_to_all_single`.

**Fix.** Both names get them.

**Test.** `test_the_older_backend_serves_until_the_new_one_is_whole`, and `make test-older-torch TORCH_VERSION=2.13`.

**Cost.** None.
