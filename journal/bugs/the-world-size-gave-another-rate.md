# The world size gave another rate

Ids: scripts-12, known-12.

**How it showed.** A script that scaled its learning rate by `WORLD_SIZE` ended with status 0, no warning, and other weights than under DDP.

**Cause.** Each process of an unsharded model is a world of one, and nothing looked at what a script did with that.

**Fix.** With several groups, `Run` refuses an unsharded script whose own source reads the world size and never calls `data_parallel_size()`. That covers
`WORLD_SIZE`, `get_world_size()`, and arithmetic on `world_size` or `num_processes` of a trainer. A read is allowed if it is only printed, if it decides whether to call
`spareline.init_process_group`, or if it would raise because there is no process group. The check is called `world-size`.

**Tests.** `test_world_size.py`. The tests of collectives in `test_world.py` run in pytest's process, whose sources read the world size, so their fixture skips this check.

**Cost.** A correct script that divides a collective's result by the world size needs one line.

**Attack.** The original case passes. A trainer's size was seen only as a direct operand, so `devices = max(1, trainer.world_size)` and `sqrt(accelerator.num_processes)` got past. Both are now refused.
