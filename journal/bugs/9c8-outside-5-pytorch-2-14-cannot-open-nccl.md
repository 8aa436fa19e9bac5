# PyTorch 2.14 cannot open an NCCL communicator

Ids: 9c8-outside-5. Found by the independent test of outside assumptions.

**How it showed.** Each worker that connected raised `TypeError` for `ProcessGroupNCCL2`. Sharded runs exited 1. Of two plain groups, one trained alone.

**Cause.** The new backend was chosen if two of its names existed. 2.14 has both, but its constructor is another.

**Fix.** The release decides: the new backend from 2.15 on. The nightly tests now run on every release that the package accepts, where they had only the first and the last.

**Rejected.** Leaving the argument out in 2.14 would rest on how that release revokes a communicator, which no GPU has shown.

**Test.** `test_the_older_backend_serves_until_the_new_one_is_whole`, and `make test-older-torch TORCH_VERSION=2.14`.

**Cost.** With 2.14, the healthy ranks of a broken group restart if they were in a pass, as with 2.13.
