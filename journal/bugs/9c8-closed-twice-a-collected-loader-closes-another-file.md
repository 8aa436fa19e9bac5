# A collected loader closes another file

Ids: 9c8-closed-twice. The test of the fixes for samples saw it once.

**How it showed.** `test_changing_data.py` failed in 5 of 18 runs on crowded cores. A store's listening socket had been closed, and the process then aborted.

**Cause.** After a failed load, `BatchLoader` starts new workers, and nothing ended them with the loop. When the garbage collector took their iterator, PyTorch's finalizer sent each worker its first message. That starts a thread, which closes the queue's pipes, and the pipes' own finalizers close them too. A preloaded `close` that logged each `EBADF` showed both.

**Fix.** `BatchLoader.close` lets go of an idle iterator, so its finalizer runs while the pipes are alive. An iterator that is prefetching has used all of its queues.

**Tests.** `test_a_loaders_worker_is_refused_the_current_step` demands that no worker is left.

**Cost.** A loop that ends with idle workers waits for them to exit.

**What stays.** A script's own loader can still do this if it is unused and part of a cycle, as it can without Spareline.
