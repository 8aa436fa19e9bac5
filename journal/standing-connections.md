# Hosts stay connected to every coordinator

2027-01-01

**Problem.** A leader failover must cost little, and must not make 34,560 hosts reconnect. The
usual client finds the leader by timeouts and redirects, which adds its own timeout to Raft's and
sends every host knocking at the same instant.

**Choice.** A host never looks for the leader. It keeps a connection to each coordinator, and
follows whichever announces the highest term. A failover then costs the election and one round
trip. Two things came free. Every coordinator hears each host's testimony, which the rejoin gate
needs. And hosts that lose the leader can tell its followers, so that a leader which reaches its
peers but not the hosts hands over instead of fencing them.

A process may hold 20,000 descriptors on our machines, so beyond 1,024 slots hosts go through their
group's captain. The captain is only a multiplexer: it batches requests and fans out notices, and
the leader still has one session for each host. We considered captains that gather their crew's
votes into one, as the starting design has it. That saves a few bytes and makes two protocols, one
with captains and one for when a captain has died. Small runs go without captains, because there a
closed socket names the dead host at once.

**Electing on a hang-up.** Followers waited 300 to 510 ms for a leader whose socket they had seen
close. They now campaign at once, in turns 40 ms apart so that they do not split the vote. A wrong
guess is harmless, as the pre-vote fails while anyone still hears the leader.

**Wrong guesses.**

- "A closed socket means a dead process." TCP also closes a connection after some seconds of a
  partition. Taken for a death, that would have cut short the wait for a lane that is merely cut
  off, and caused a restore. A close now counts only if the host was heard just before it.
- Hosts that woke from a pause found the leader's last word old, complained, and deposed a sound
  leader. Every node now leaves its own stalls out of the silences that it measures.
