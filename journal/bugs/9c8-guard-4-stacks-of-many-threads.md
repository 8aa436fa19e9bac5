# With over 100 threads, the stacks lack the one that trains

Ids: 9c8-guard-4. Found by the independent test of the guards.

**How it showed.** With a pool of 128 threads, neither `spareline stacks` nor the eviction named the function that hung.

**Cause.** `faulthandler` stops after the newest 100 threads, and after 100 frames.

**Fix.** With the GIL, the frames of `sys._current_frames()` are walked, the trainer's first. Without it `faulthandler` must do. If that leaves the trainer out, a second signal makes that thread write its own stack.

**Tests.** Both tests of hangs in `test_operating.py`, whose script now has 110 more threads.

**Cost.** The signal `SIGRTMAX - 3`. While a thread hangs with the GIL, only the trainer and 100 others are shown.
