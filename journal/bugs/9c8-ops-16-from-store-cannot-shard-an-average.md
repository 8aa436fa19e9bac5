# `--from-store` cannot shard an average

Ids: 9c8-ops-16. Found by the independent test of operations.

**How it showed.** From an unsharded run into one under FSDP2, every worker crashed while it loaded an EMA.

**Cause.** A tensor of `state` was cut to this rank's part only if the checkpoint had it sharded.

**Fix.** It is also cut if this script's tensor of that name is sharded.

**Tests.** `test_an_average_of_shards_goes_on_in_another_layout[1]`.

**Cost.** None.

**What stays.** An average that only `on_step` creates is loaded whole, since nothing shows its layout. Create it before the `Run`.
