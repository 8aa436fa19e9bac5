# Count disks, and let hosts only veto

2027-01-01

**Decision.** A restarted coordinator takes part only if the absent coordinators and the disks that may
be bad are together fewer than a majority. Hosts and the store can forbid leading from a log, and
never permit it. This replaces the witnesses of [the first gate](rejoin-gate.md).
