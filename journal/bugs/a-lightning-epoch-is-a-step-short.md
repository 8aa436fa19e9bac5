# A Lightning epoch is a step short

Ids: DATA-25.

**How it showed.** With 63 samples, batches of 8, `drop_last` and two ranks, five epochs had 15 steps. Under DDP they have 20.

**Cause.** The length was rounded down over the global batch. Lightning's `DistributedSampler` first pads each rank's share, and the
loader drops afterwards.

**Fix.** For Lightning, each rank's share is rounded as the sampler does it. Hugging Face's trainer deals out whole batches, so its
length was right.

**Tests.** `test_a_trainers_epoch_is_as_long_as_under_ddp`.

**Cost.** A Lightning run of such a size that was begun before has longer epochs when it resumes.
