# A scheduler that another reads is never stepped

Ids: 9c8-step-3. Found by the independent test of the PyTorch loop.

**How it showed.** A scheduler of the weight decay read `get_last_lr()` of a `LambdaLR`. Both were in `schedulers=`. The rate stayed at its first value, and the run exited 0.

**Cause.** Whoever referred to a scheduler was assumed to step it, even against an explicit list.

**Fix.** A list is stepped as it is, but for the members of a `SequentialLR` or `ChainedScheduler` in it. If one scheduler refers to another, the warm-up tries a step. It refuses a listed one that its holder steps too, and without a list one that its holder does not step. A second optimizer whose scheduler is not in `state` is refused like the first.

**Tests.** `test_stepped_once.py`.

**Cost.** A script that lists both a wrapper and the scheduler inside it must drop the latter.

**Not taken.** Stepping each inner one that has not changed would advance the second half of a sequence during the first.
