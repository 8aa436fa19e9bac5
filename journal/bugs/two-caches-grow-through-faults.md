# Two caches grow through faults

Ids: known-36. The rest of that growth was [no leak](the-soak-takes-late-pools-for-a-leak.md).

**How it showed.** In `make test-fakegpu-soak` with tensor or pipeline parallelism, a survivor gained up to three files and two threads in 100 faults. The test allows none.

**Cause.** As far as we know, two caches that never shrank. A thread that has waited for Gloo stayed for the next wait. And a client of a departed host's `TCPStore` stayed among the last 64, unless it was the lane's own.

**Fix.** A waiting thread ends after 2 s without work. All clients of a host are dropped when it leaves the lane or the group.

**Tests.** `test_the_threads_that_many_waits_have_needed_end_when_they_are_idle` and `test_no_client_of_a_host_that_has_left_the_lane_is_kept`. We ended the first soak since then after 11 of its faults, for lack of time.
Its survivor had gained four threads and up to eight files by then, in the part that the test leaves out.
[A later one](../what-the-gpu-paths-still-cost.md#after-the-fixes), with a pipeline, passed.

**Cost.** Over Gloo, a wait after 2 s without any starts a thread.

**Attack.** A later soak with tensor parallelism listed the survivor's threads and sockets. After none of its 100 faults did it have a socket whose peer had gone. No test on the fake GPU shows which of the two caches had mattered.
