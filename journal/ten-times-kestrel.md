# Ten times Kestrel on the control plane

2027-01-01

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

## The tail

That left 557 ms at worst, and 127 ms even to the commit. We ran it on an idle machine (32 AMD EPYC
cores) and timed each stage. One crew got threads of its own, as a control: its hosts share the leader with
all others, but do not wait for a thousand neighbours to be served. Milliseconds, median and worst:

| From the last vote to | As it was, 24 steps | With 1, and 2 only for the commit, 24 steps | With 1 to 3, 80 steps |
|---|---|---|---|
| the commit | 12, 45 | 9, 41 | 7, 11 |
| the last host of that crew | 18, 55 | 16, 47 | 15, 23 |
| the last captain | 51, 84 | 44, 69 | 36, 85 |
| the last of all hosts | 93, 126 | 85, 116 | 78, 202 |

So most of the old tail was other work on the machine. The last column also has the leader's
[writer threads](between-two-computes.md), which came in between and do not act before the commit.

**The product's share** was the leader's one thread being busy when the last vote came.

1. *Captains passed on votes within a millisecond*, so nearly one by one. They now hold them like reports
   until their crew's last, which leaves at once. We took this for the cause, and it was worth little.
2. *The leader walks over all hosts* a dozen times a second, to look for faults and mind checkpoints. That was
   about 45% of its CPU in a profile at 200 groups. A last vote that came during a walk waited for it, and so did the
   followers' answers. Walks are now put off while votes stream in and until the commit is applied. A closed
   connection or a host's complaint is still acted on at once.
3. *The archivist heard of a step before the hosts did*, and that is a walk too. It now hears afterwards.

Our first version of 2 had no limit. With steps of a millisecond the leader was always committing, and
never told a returning crew to warm up. The simulator passed it; `long-log` showed it, with one fault where
there should have been 46. Walks now wait for at most 16 µs a host, and `long-log` fails if groups stay away.

**The benchmark's share** is the other 60 ms and the whole tail. The hosts use 10 cores for 276,000 reports
and beats a second: 36 µs a message, written and read. Telling 34,560 hosts is then 1.25 s of CPU, on 28
threads that are a third busy already, which makes 70 ms. A captain alone takes 4 ms. In the step of 202 ms, the
commit took 7 and the lone crew at most 23; a thread of hosts stood still, probably for the hypervisor, which
withheld 108 core-seconds in that run. We could meet the target as measured with rarer heartbeats, or by counting
a host as told when its kernel has the bytes. The first would notice faults later and the second would change
the question, so we did neither.
