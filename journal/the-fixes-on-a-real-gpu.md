# The fixes on a real GPU

*2027-01-02*

All runs here used one H200 with PyTorch 2.11. The ranks shared that GPU, and used the real NCCL over sockets.

## Commit c3e3b2f4

| What ran | Result |
|---|---|
| What is now `python/tests/slow/test_gpus.py`: `plain`, `bf16`, `capturable`, `workers`, `fsdp`, `compile` and `graphs` | Through a kill and a blackout, each had the weights of its run without faults. |
| `flash`, whose kernels are not deterministic | The replicas agreed. |
| `token-once`, `memory-batch`, `memory-once` and `hang-once` | All held. `token-batch` was not run, because gpu-1 was still open. |
| The outside audit with `--device cuda`, seeds 0 and 2 | Both passed, with 61 and 154 steps. |
| `benchmarks/gpu/run.py fsdp-faults` | The stalls were 0.21 and 0.36 s, and the groups were back after 4.4 and 6.4 s. The replicas were identical in all 154 steps. |
| `pytest python/tests -k cuda` | No test failed. The time ran out when 137 of 139 had ended. |

## Commit 1a5f0eb8

| What ran | Result |
|---|---|
| What is now `python/tests/slow/test_gpus.py`: `plain`, `flash`, `bf16`, `capturable`, `workers`, `fsdp`, `compile` and `graphs` | Through a kill and a blackout, each had the weights of its run without faults. |
| `token-batch`, `token-once`, `memory-batch`, `memory-once` and `hang-once` | All held. The batch that trips a device-side assert was skipped after it had ended two processes, and no gap between commits was over 1.2 s. |
| The outside audit with `--device cuda`, seeds 0 and 2 | Both passed, with 194 and 196 steps. |
| The same, seed 1 | It ended with a `FileNotFoundError`. Odd seeds start a model of S3, which we had not brought to that machine. |
| `pytest python/tests -k cuda` | 98 passed, 82 were skipped, and none failed. `test_huggingface.py` and `test_streams.py` could not be imported without `datasets` and `torchdata`. |
