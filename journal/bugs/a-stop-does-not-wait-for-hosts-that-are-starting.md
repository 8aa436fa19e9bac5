# A stop does not wait for hosts that are starting

Ids: tests-d2. This bug is open.

**How it showed.** A test restarted a job after a blackout, and pressed Ctrl-C before its scripts had imported PyTorch. The run stopped two seconds later without a checkpoint, and the launcher failed and said so. No commit is lost.

**Cause.** [A stop waits for a restore](a-stop-during-a-hung-update-ends-unsaved.md) only if enough hosts are alive, and the leader does not know of those that are starting.

**Fix.** None was tried. A launcher could hold back its stop until the hosts that it has started have joined.

**Tests.** `a_stop_saves_with_the_hosts_that_are_still_starting` is expected to fail.
