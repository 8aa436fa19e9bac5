# `print` raises while a worker's Python exits

Ids: 9c8-endings-1. Found by the independent test of the fix for 9c8-launch-2, which had caused it.

**How it showed.** A `__del__` that printed before it wrote its results wrote nothing, and the job exited 0.

**Cause.** The wrapper that lets output outlive its reader looked up `io` in its module, which Python had cleared by then.

**Fix.** The wrapper holds the original method.

**Test.** `test_a_finalizer_can_print_while_python_exits`.

**Cost.** None.
