# A restore waits anew for each checkpoint that is gone

Ids: promise-e1, promise-e6.

**How it showed.** In seed 4005 of the promise check's family `losses`, an operator accepted a loss. The commits that were given up had removed six of the checkpoints that the old log listed.
The restore waited about 20 s for the store to give each of them, every time saying that it would then replay from step 159. Training resumed after 146 s, of which that replay took 20. The delay grows with `keep_last_checkpoints`. Nothing was lost.

**Cause.** The wait for a shard that the store lacks is as long as the replay from the next checkpoint that seems readable. It was counted from the first failed read of that checkpoint's own shards.
So checkpoints with the same fallback each waited for the whole replay. The wait for an absent store has always had one clock.

**Fix.** The wait counts from the first failed read of any newer checkpoint with the same fallback. Reads of a checkpoint that an earlier choice has passed over do not count, and neither do damaged shards, which are not waited for.

**Tests.** `the_waits_for_checkpoints_that_give_way_to_the_same_one_do_not_add_up` waited 30 s in place of 10 s without the fix. It also shows that a checkpoint which is thought to be durable keeps a wait of its own.

**Cost.** A store that is being copied back gets the documented time once, and no longer several times. The leader still switches to a checkpoint that turns up during the replay.

**Attack.** A second reader found that the shared clock also shortened the wait for an absent store (promise-e6). A run waited for minutes below a quorum for a checkpoint that the store lacked. When the hosts came back, one failed request to the store made it give up a sound checkpoint at once, for step 0.
The clock is now shared only while the store answers. `the_wait_for_a_lacking_checkpoint_does_not_shorten_that_for_an_absent_store` fails without that.
The rest was only read. Each checkpoint is still read once before it is passed over, and a new leader begins the wait anew. The wait without limit below a quorum, and the one under `accept_divergence`, are decided before this clock is read.
