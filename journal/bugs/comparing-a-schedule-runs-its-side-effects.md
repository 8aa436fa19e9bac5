# Comparing a schedule runs its side effects

Ids: state-a1. The fix that made [a schedule's function a setting](a-schedules-function-is-no-setting.md) caused it.

**How it showed.** A `LambdaLR` whose function also set a dropout rate, filled a buffer or kept a maximum in `state` was refused, with a message that blamed the loop. One that appended to a list left 2,300 entries there.

**Cause.** The function was called for steps far ahead. And an update with a `LambdaLR` counted as PyTorch's own code, so what the function did there was not saved.

**Fix.** `state/effects.py` calls the function under a profiler that stops it before any code that stores into an object or a global, or calls a method that writes. Such a function is compared by the plain values
that it refers to, and makes the update count as the script's code. A forked child would have been more exact, but can hang on a lock that another thread held, and still writes to files.

**Tests.** The scripts whose names begin with `ScheduleThat` in `python/tests/test_state.py`, and `that_prints` in `python/tests/test_schedules.py`.

**Cost.** A change to the code of such a function is not noticed as a change of the settings, and a run from the store cannot tell whether it will run out. Methods in C are judged by their names.
