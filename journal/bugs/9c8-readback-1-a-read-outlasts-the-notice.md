# Reading the store back outlasts a job's notice

Id: 9c8-readback-1. Found by the independent test of [the fix that added those reads](a-command-confirms-an-unread-copy.md).

**How it showed.** With a store that takes 20 s for a checkpoint and `notice_s = 10`, the workers of a held and saved run exited 19 s after their SIGTERM. Before that fix it was 0.2 s.
A pin just before a pre-emption made it 39 s, not 20. A scheduler would have killed both jobs, although they were saved.

Two more waits had the same origin:

- A read that `store_mbit` stretched beyond `final_save_s` counted as a standstill. `stop --wait` then read everything again itself, and failed where the store is not mounted.
- A rewind's downloads waited for a pin's read of the same shards.

**Cause.** The reads had no time limit and no place among the other transfers.

**Fix.** After a SIGTERM to a worker, or to a majority of the coordinators, they end when half of the notice is over, since a repair would take as long again. One that has failed once goes on.
A read is progress for as long as its rate limit needs. Downloads go first.

**Tests.** `a_job_that_is_signalled_does_not_outstay_its_notice_to_read_the_store`, `a_read_that_waits_for_the_stores_bandwidth_is_progress_and_one_that_hangs_is_not` and `a_rewind_does_not_wait_for_a_read_of_its_checkpoint`.

**Cost.** Of the shards that were not read in time, only the sizes are known. Waiting would not help a job that is then killed.
