# A new leader begins the wait before a rollback anew

Ids: 9c8-K54. It was a known issue.

**Cause.** Only the leader's memory had the time, so elections could prolong the wait without end.

**Fix.** The leader logs how long it has waited since a host last returned, sixteen times in `boot_wait_s`. Its successor waits for absent hosts only for the rest, and at least `outage_s`, in which live ones find it. No two machines' clocks are compared.

**Tests.** `a_new_leader_neither_prolongs_nor_shortens_the_wait_before_a_rollback`. It has the cases and limits of the expected failure that it replaces, and an early election.

**Cost.** A new entry, and a field in the run state.

**What stays.** A second power cut begins the wait anew, on purpose: the machines must boot again, and a shorter wait would give up committed steps. The wait for a failing disk or store still begins anew with each leader.
