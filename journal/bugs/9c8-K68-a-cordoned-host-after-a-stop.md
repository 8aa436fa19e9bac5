# A cordoned host gets no slot in the next job

Ids: 9c8-K68, which is open. Found by a reading of the guarantees. No fix was built.

**How it shows.** A cordoned host keeps its slot while no spare can take over. After a stop or a pre-emption it is a spare, and a run that needs it stays below its quorum. The status says to uncordon it.

**Why it stays.** The obvious rule lets such a host have a slot if the run would stay paused otherwise, as after a failed health check. But a stop is the only way to get a host out of the only sharded group, and the runbook says so.
Take two next jobs, in one of which the replacement starts late, and in the other never. They look alike until it comes, so any wait gives the first the machine that its operator has condemned, perhaps for wrong arithmetic, until the next stop.
A pause loses nothing, so we keep it.

**Tests.** `a_run_that_needs_a_cordoned_host_goes_on_after_a_preemption` is expected to fail.
