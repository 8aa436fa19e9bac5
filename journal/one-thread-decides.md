# One thread reads the sockets and decides

2027-01-01

**Problem.** A leader that is paused, or waits long for its disk, wakes up to a clock that says that
every host has been silent. Their heartbeats are in its sockets, unread. If it judges before it
reads, it fences the whole cluster.

**Options.** With readers on worker threads and the decisions on another, an empty queue proves
nothing: the readers may not have been scheduled yet. The decider would have to sleep for a guessed
time first. With everything on one thread, a task that yields runs again only after the runtime has
polled the sockets and every ready reader has had its turn. We built only the second.

**Decision.** The decider yields and empties its inbox until a pass finds nothing, and only then
looks at the time. A flood can put that off for 50 ms at most. The page has a thread of its own.

**What it costs.** TLS handshakes and the log's sync share the thread with decisions, and a
coordinator cannot use more than one core to hear its hosts. (Writing to them proves nothing, so that
has [threads of its own](between-two-computes.md).) The decider yields before each sync, so
that what it has queued for its peers leaves first.

**Who may answer an operator.** The same stale leader would also report a stale step log as the
whole log. A lease would make that depend on clocks. Instead, after a question arrives, the leader
probes its peers, and calls its answer current only if a majority is still in its term.
`a_replaced_leader_does_not_answer_as_if_it_were_current` wakes a deposed leader alone and asks it.

**A full disk, and a wrong guess.** A coordinator that cannot write drops its state as in a crash,
and starts again from its disk, behind the gate. We first took a successful write to the log as the
sign that space was back, and the drill's `disk-full` fault agreed. On a file system that really was
full (a 4 MB tmpfs), that write fitted into pages that redb had freed and the next real one did not,
so the coordinator rejoined and dropped out about once a second. It now rejoins only after it could
write a separate file of 1 MiB.
