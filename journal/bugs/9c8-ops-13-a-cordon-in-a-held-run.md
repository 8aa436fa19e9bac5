# In a held run, a cordoned worker keeps its slot

Ids: 9c8-ops-13. It was found by the independent test of operations.

**How it showed.** After `hold`, `cordon --wait` did not return, although two spares were idle.

**Cause.** No successor was sought while the run was paused, and a held run counts as paused.

**Fix.** A held run seeks successors too. A run that lacks groups still does not, and neither does one whose coordinators are going.

**Tests.** `a_cordoned_host_hands_over_in_a_held_run`.

**Cost.** None.
