# A Kubernetes drain wastes its grace period

Id: 9c8-C9. The audit of the promises found it.

**How it showed.** Pods had 300 s to end, but a drained group whose spare was not ready left within 30 s.

**Cause.** The chart did not tell the run its grace period, so `notice_s` kept its default.

**Fix.** The chart sets `timeouts.notice_s` to `terminationGracePeriodSeconds`, unless the values name another time.

**Test.** `test_workers_get_the_whole_grace_period_unless_the_run_names_another_time`. The chart has not run on real pods since.

**Cost.** A drain can take longer. A change of the grace period now changes the run's settings too.
