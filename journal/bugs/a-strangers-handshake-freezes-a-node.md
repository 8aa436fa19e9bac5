# A stranger's handshake freezes a node

Ids: security-2.

**How it showed.** One certificate with 250 intermediates held a node for 8 s, and a few stopped all commits (`stranger-handshake`). A flood of plain hellos caused elections and evictions (`stranger-flood`).

**Cause.** The verifier searched whatever intermediates came, and handshakes ran on the thread that has Raft or the heartbeats.

**Fix.** The verifiers of the listener, the status page and the dialling side ignore intermediates. Rejecting them would lock out curl, which sends the authority's certificate as one. A node with credentials accepts on one more thread and dials on another. A socket moves to the node's runtime once its certificate has passed, so open connections do not depend on those threads.

**Tests.** `a_callers_intermediates_are_never_searched`, `a_listeners_intermediates_are_never_searched`, `strangers_are_turned_away_while_the_nodes_thread_is_blocked`.

**Cost.** Two threads in each node that has credentials.

**Attack.** Floods of idle connections, hellos, half records and garbage at a leader's port, and of the first two at its page, stalled no commit for more than 0.2 s, and caused no election. The page's probe kept passing. A flood of hellos did keep new callers from the leader. Strangers could [use up a node's descriptors](strangers-use-up-a-nodes-descriptors.md), which is fixed. Idle callers are closed after 10 s, and by the page after 20 s.

**Second attack.** It failed. Strangers sent endless change-cipher-spec records, empty records, a hello in records of one byte, alerts and undecryptable data to a leader, its page and a host, and served the same
at a dead coordinator's address. The run kept its pace, with no election. 1,500 unfinished hellos of 64 kB made the leader hold 1,058 descriptors and 71 MB more.
