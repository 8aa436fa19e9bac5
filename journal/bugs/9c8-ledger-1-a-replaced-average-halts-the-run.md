# An average in `state` that `on_step` assigns anew halts the run

Id: 9c8-ledger-1. Found by the independent test of the core, in a script that it had written to try rewinds.

**How it showed.** `ema[name] = 0.9 * ema[name] + 0.1 * weight`, with `ema` in `state`, halted a run without any fault: "a tensor like `weight` outside the model changes during training". A small model halted at step 7, and another only after a rewind.

**Cause.** Spareline itself kept the replaced tensors, and its search of the heap took them for an unsaved average. `kinds.of` walked the state with a recursive closure. That is a reference cycle, so each state that had been read stayed in memory until the next garbage collection. A snapshot keeps one too.

**Fix.** `kinds.of` and `kinds.restore` leave no cycle. The search passes over every tensor that has been read from the state.

**Tests.** `test_a_replaced_average_is_freed_without_a_garbage_collection` and `test_an_average_that_a_snapshot_still_holds_is_not_taken_for_an_unsaved_one`.

**Cost.** A weak reference to each tensor of `state`, whenever that is read.
