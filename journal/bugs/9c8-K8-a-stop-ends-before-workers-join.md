# A stop ends unsaved while workers without a launcher are starting

Ids: 9c8-K8. It was a known issue.

**How it showed.** A stop just after a restart of all workers ended within seconds, and saved nothing.

**Cause.** It waited only for hosts that a launcher had told of.

**Fix.** An operator's stop that cannot save without absent hosts waits `final_save_s` for them. `stop --now` is the quick stop, and also drops the step in flight. A lone worker that can save through the store waits for nobody.

**Tests.** `a_stop_waits_for_hosts_that_start_without_a_launcher`, which was an expected failure. The test that demanded the quick stop now demands it of `--now`, within the same 4 s: `a_stop_does_not_wait_for_absent_hosts_if_it_is_hurried_or_does_not_need_them`.

**Cost.** A plain stop of an unsaved run whose workers are gone takes two minutes. The log does not record `--now`, so a new leader waits unless the command is repeated.
