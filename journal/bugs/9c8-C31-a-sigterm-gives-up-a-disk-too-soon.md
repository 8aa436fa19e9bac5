# A SIGTERM gives up a needed disk after ten seconds

Ids: 9c8-C31. Found by the independent reading of the promises.

**How it showed.** A worker with the last copy of a shard left ten seconds after its group had, although it had minutes of grace in which the copy could have ended.

**Cause.** That wait was a constant from before `notice_s` told the leader of the grace period.

**Fix.** The disk stays until five seconds before `notice_s` is over, and never for less than those ten seconds.

**Test.** `a_disk_that_is_needed_stays_for_most_of_the_notice_after_a_sigterm`.

**Cost.** By default such a worker exits up to 25 s after its signal. If the real grace is shorter than `notice_s`, it is killed instead. A new leader counts the notice anew.
