# A lone host with a signal saves nothing

Ids: stops-g1, which is open.

**How it showed.** A job of two hosts got SIGTERM on every process just after a restart. One host had joined. The other was still importing PyTorch, and died of the signal.
The first replayed all 103 steps, and then it, its launcher and the coordinator stayed for the 180 s that the test waited. The store got nothing.

**Cause.** One SIGTERM beside one recent death is not taken for the end of the job, and the run only saves. But a host that is alone has nobody to take a second copy, and only a stop lets the store stand in.
Without a stop, the launcher has no deadline either. No commit is lost while the folders are kept. A job that is requeued elsewhere rolls back to the store's checkpoint.

**Fix.** None. The store could stand in whenever all live hosts are leaving, but a run that trains on would then list checkpoints with one copy, which retention and the checker know only from stops.
Or a coordinator that has had the signal too could tell the leader that the job is ending.

**Tests.** `the_only_host_that_outlives_the_signals_saves_to_the_store` is expected to fail.
