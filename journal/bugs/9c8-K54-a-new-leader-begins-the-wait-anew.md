# A new leader begins the wait before a rollback anew

Ids: 9c8-K54. It was a known issue.

**Cause.** Only the leader's memory had the time, so elections could prolong the wait without end.

**Fix.** The leader logs how long it has waited since a host last returned, sixteen times in `boot_wait_s`. Its successor waits for absent hosts only for the rest, and at least `outage_s`, in which live ones find it. No two machines' clocks are compared.

**Tests.** `a_new_leader_neither_prolongs_nor_shortens_the_wait_before_a_rollback`. It has the cases and limits of the expected failure that it replaces, and an early election.

**Cost.** A new entry, and a field in the run state.

**What stays.** A second power cut begins the wait anew, on purpose: the machines must boot again, and a shorter wait would give up committed steps. A cut that came at the end of the wait would otherwise roll back steps whose disks are merely booting, and `a_second_blackout_gets_a_wait_of_its_own` demands that it does not.

**A failing disk or store** was at first still waited for anew by each leader. Those waits now count the logged time too. A sum that live hosts list only late has always had a whole wait of its own, so the logged time begins anew at that listing, as at a return.
It is thus never more than any of the waits has lasted. The cost is that a new leader may wait longer for absent hosts than the old one would have. The test is `new_leaders_neither_prolong_nor_shorten_the_wait_for_a_failing_disk_or_store`.
