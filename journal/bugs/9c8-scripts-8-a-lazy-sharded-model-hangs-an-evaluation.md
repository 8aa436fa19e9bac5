# An evaluation that builds a sharded model hangs after a kill

Ids: 9c8-scripts-8. Found by the independent test of ordinary scripts.

**How it showed.** The function of `run.evaluate` built an FSDP2 judge in its first call. After a rank was replaced, the next evaluation held the run for over a minute.

**Cause.** The ranks announced the gathers of all FSDP2 models that their process had when a share began. Old and new ranks had different ones.

**Fix.** Only the models that exist after a process's first pass are announced. That alone left the hang, since an old rank had kept the judge's weights gathered. So each share also begins with all models sharded.

**Tests.** `test_uneven_shares.py`.

**Cost.** A model that is built later needs shares with equal numbers of batches.
