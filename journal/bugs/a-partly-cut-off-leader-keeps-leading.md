# A leader that is cut off from a quarter of the workers keeps leading

Ids: 9c8-control-2. Found by the independent test of the control plane.

**How it showed.** Rank 1 of both groups reached every coordinator but the leader. With `min_groups = 2` nothing committed, and with 1 the run restored beside its live state.

**Cause.** A handover needed over a quarter of the hosts, even if the run was stalled.

**Fix.** In a stalled run, one such host is enough. Each coordinator gives way for that reason only once in a step. Otherwise, if none reached all hosts, no leader would last long enough to replace them.

**Tests.** `testing/sim/tests/cut_off_leaders.rs`.

**Cost.** A host that hears no coordinator at all can cost a stalled run one election for each of them.
