# Ten times Kestrel on the control plane

**Problem.** `spareline-bench control-plane --groups 480` puts 34,560 hosts in front of three real
coordinators. The first try never reached a step. At 4 groups it already showed that a failover made
420 new connections, where the design promised none. (One 32-core virtual machine, with other work on it.)

**What stood in the way, in the order found.**

1. *Every descriptor was taken.* A host moved behind its captain only once its crew was whole, and a
   coordinator may have 20,000 descriptors. All three sat at exactly that, with no room for an
   operator. Now the leader names a captain as soon as a host is seated, and a coordinator refuses
   hosts before it runs out.
2. *That was not enough.* We had expected the doors to drain: about half the captains get in, their
   crews leave, others take their place. They stayed full. By our arithmetic each captain frees about 34
   places, and it takes about 37 to let in the next one, so the process dies out. Now, until rank 0
   has come, the first of a crew to join stands in for it. A group then needs one connection, in
   whatever order hosts arrive.
3. *The leader served the crowd instead of thinning it.* It admitted before it seated, and beat on
   every link four times a second. Beats now slow down with the number of links. Our first cure for
   the other half, seats first after a full batch of admissions, gave launches of 30 and 46 s, and
   we took it for done. Once hosts started up to 250 ms apart, batches were seldom full and a launch took
   104 s; a second try showed 18,164 hosts admitted without a seat, and the leader busy with their
   sockets. It now admits nobody while 1,024 newcomers have yet to move behind a captain: 25 s.
4. *Members dialled all coordinators at a failover*, because for a moment they had no session. They
   now wait behind their captain for as long as it is heard. New connections: 1,526 at 48 groups
   and 4,321 at 160 before; 0 at 480 after.

Three more came from reading the code with these sizes in mind, and were not measured alone. Spares
had connections of their own, eight for each captain's one; they now go through a captain too.
Each closed link cost a walk over all sessions. And the first roster sent 30,720 lanes of 480 peers in
one go; they now go out in batches before it.

**The benchmark measured itself, twice.** All hosts dialled from 127.0.0.1, and 45% of their CPU went
into the kernel's search for a free port. Each now dials from its group's address. Then the commit
latency came out at 253 ms in the median and 546 ms at worst, with the leader under half a core. A thread there
carries 1,235 hosts, which all beat, voted and began their next step in the same instant. They now
start up to 250 ms apart, compute with the 5% jitter of the scenarios, and wait 100 ms between reading
a commit and acting on it. That brought the median to 97 ms, and left the worst step where it was.
`docs/BENCHMARKS.md` has all figures.
