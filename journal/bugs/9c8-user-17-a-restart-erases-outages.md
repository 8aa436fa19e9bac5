# A restart takes earlier outages out of the goodput

Ids: 9c8-user-17. It was found by the independent test of being on call.

**How it showed.** After a stop and a resume, a goodput of 32% had become 100%.

**Cause.** A coordinator applies many entries at once, and the timeline judged each change by the state after the last. It so took every pause for a hold, and counted a later resize's groups as absent.

**Fix.** A change carries what the totals need: `Change::Idle`, and a commit's groups and batches.

**Tests.** `a_coordinator_that_applies_the_whole_log_at_once_has_the_same_totals`.

**Cost.** None.

**What stays.** The totals begin at the log's snapshot.
