# The stop of a lone host does not wait for its spare

Ids: stops-e7.

**How it showed.** A run of one host was stopped while its spare was still importing PyTorch. It ended at once without a checkpoint, and the launcher exited 1 with "a checkpoint needs two hosts". No commit is lost.

**Cause.** [A stop waited for starting hosts](a-stop-does-not-wait-for-hosts-that-are-starting.md) only if it lacked a quorum.

**Fix.** It also waits for them while only one host has ever joined.

**Tests.** `a_stop_of_a_lone_host_waits_for_the_spare_that_is_still_starting`, which ends unsaved without the fix.

**Cost.** Such a stop takes `final_save_s` if the spare cannot start. In a run that has no second host at all, a stop within about 17 s of the warm-up waits that long in vain.

**Attack.** Its author tried a spare that never comes. A second reader ran 72 staged stops, with and without a store, and with a spare that came after 40 s, after 110 s or never.
During the wait the leader died once or twice, the lone host restarted, died or got SIGTERM, or the operator resumed and stopped again. In others the run was held, or an earlier spare had died or left.
Every stop ended, and none broke a rule of the checker. Each one saved if the spare came and the first host was still there, and with a store also if it was not.
Each new leader begins this wait anew, so with two changes of leader a stop in vain took 322 s. That belongs to [stops-e6](each-new-leader-prolongs-a-stop.md). Real launchers were only read.
