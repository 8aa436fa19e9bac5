# The stop of a lone host does not wait for its spare

Ids: stops-e7.

**How it showed.** A run of one host was stopped while its spare was still importing PyTorch. It ended at once without a checkpoint, and the launcher exited 1 with "a checkpoint needs two hosts". No commit is lost.

**Cause.** [A stop waited for starting hosts](a-stop-does-not-wait-for-hosts-that-are-starting.md) only if it lacked a quorum.

**Fix.** It also waits for them while only one host has ever joined.

**Tests.** `a_stop_of_a_lone_host_waits_for_the_spare_that_is_still_starting`, which ends unsaved without the fix.

**Cost.** Such a stop takes `final_save_s` if the spare cannot start. In a run that has no second host at all, a stop within about 17 s of the warm-up waits that long in vain.

**Attack.** Only by its author, with a spare that never comes.
