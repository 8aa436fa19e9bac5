# A load reorders the optimizer's state

Ids: 9c8-step-14. Found by the independent test of the PyTorch loop.

**How it showed.** A layer was unfrozen late, and `on_step` drew random numbers for each of `optimizer.state.values()`. After one kill the groups diverged, and the run ended with other weights than a replay.

**Cause.** A load made the entries in the order of the parameters. The run had them in the order of their first gradients.

**Fix.** The first shard notes the order, and `State.refresh` restores it.

**Tests.** `test_a_new_host_has_the_optimizers_entries_in_the_runs_order`.

**Cost.** A list of names in one shard. Earlier checkpoints lack it, and load as before.

**Attack.** An independent test found that `--from-store` kept only the last rank's order (9c8-loop-4). The ranks' orders are now joined: `test_another_ranks_shard_leaves_the_order_of_the_optimizers_entries`.
