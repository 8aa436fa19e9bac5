# A pre-emption waits two minutes for dead workers

Ids: 9c8-marks-1. Found by the independent test of [the stop's wait](9c8-K8-a-stop-ends-before-workers-join.md), which had caused it.

**How it showed.** With all workers killed, `stop --preempt --wait` took 122 s. The Slurm script sends that command before its time limit.

**Cause.** A pre-emption counted as a plain stop, which waits for every absent host that it needs.

**Fix.** Like `--now`, it waits only for hosts that a launcher tells of. The hint of a rewind without hosts now names `stop --now`.

**Tests.** `a_preemption_does_not_wait_for_hosts_that_nobody_starts`.

**Cost.** A pre-emption ends unsaved while workers without a launcher are starting, as it used to. A leader that is elected during it still waits.
