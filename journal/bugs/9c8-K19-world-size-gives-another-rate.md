# Arithmetic on `WORLD_SIZE` gives another rate in silence

Ids: 9c8-K19. Found by the project's list of known issues.

**How it showed.** A script scaled its rate by `WORLD_SIZE`, and printed `data_parallel_size()`. Two groups trained at half of DDP's rate.

**Cause.** One call of `data_parallel_size()` anywhere turned the check off, and so did sharding.

**Fix.** Each read is judged by itself. In a script with such a call, arithmetic on the world size is refused unless it is beside a collective. A sharded script needs that size for its layout, so there it is refused only if the result is named as a learning rate, a batch size or a number of steps.

**Tests.** `test_world_size.py`. It had asserted the exemption.

**Cost.** A sound script may need `skip_checks("world-size")`.

**Still open.** A library's arithmetic, a sharded script's result under another name, and a collective behind `args.distributed` in a script that calls `data_parallel_size()`. Noting reads at run time would not help: PyTorch, accelerate and the trainers all read the variable rightly.
