# Separate machines

**Problem.** Drills share one kernel, one clock and one page cache. They cannot show what TCP does in
a real partition, or what a disk forgets without power.

**What we did.** 39 one-core VMs, one process each, with TLS: three coordinators and 8 groups of 4
hosts with 4 spares. Steps took 300 ms, with a checkpoint every two or three of them, and in three
of the four runs an S3 server on a fortieth machine. Faults came from outside the VMs. The faults,
the figures and the commands are in [BENCHMARKS.md](../docs/BENCHMARKS.md#on-separate-machines).

No check of `spareline audit` failed, and every run came back to full strength unattended. Power
loss, which we had expected to be the hard part, found nothing. The network found all of this:

| Seen | Cause | Now |
|---|---|---|
| A 7 s cut between hosts and coordinators ended with 25 changes of seat, all among healthy hosts. | TCP backs off, so hosts return up to 3 s apart. With half of them back, the leader took the rest for dead. The drill and the simulator healed nearly at once. | While hosts return to a paused run, the absent ones keep their seats. Cuts of 7 and 18 s moved nobody, and stalled 1.1 and 1.2 s longer than they lasted, down from 2.7 s. |
| Each such cut blamed two or three hosts, whose strikes counted against them later. | Last reports are up to a heartbeat apart, so a few hosts reach the deadline first and look like a fault of their own. | The leader also counts those that are nearly due. |
| 200 ms of delay at one host doubled every step, for as long as it lasted. | Stragglers were judged by their compute time alone. | A reducer's vote says whose parts it waited for. That host was replaced within 4 s, and one capped at 50 Mbit/s within 7 s. |
| With six hosts to a machine, steps of 1.05 s took 1.40 s. | Every lane had its reducers in the first seven groups, and so on five machines. | Lanes stagger them: 1.25, 1.28 and 1.37 s in three runs. |
| There, the first step evicted up to 19 healthy hosts. | A reducer opens some 90 TLS connections in that step. | Silences and unanswered pings get 5 s in the first step. Nobody was evicted in the one run since. |
| With clocks that jumped, the audit reported a goodput of 405%. | It believed the coordinators' times. | It says that the clocks disagree, and gives no goodput. |

The cases are kept in `crates/sim/tests/networks.rs`. That test later showed that a leader elected as an
outage ends made the first mistake anew; this last fix has run only in the simulator.

**Wrong guesses.**

- *Slow links want every host to be a reducer.* A model of the link said so, by a factor of four or
  more. Measured, the default's few reducers were 3 to 21 ms a step faster at each of four sizes: on
  one core, a message costs more than its bytes. The default stayed.
- *Slow disks make hosts fall silent.* Two were evicted at 20 operations a second. With `--history`
  and the log in memory, the same fault evicted nobody. A history is written before each vote, so
  keep it off a disk that may stall.
- *The first step only needs more patience with silence.* The same hosts were then evicted as
  unreachable, which cost them their seats too.

**Left as it is.**

- 2% packet loss everywhere stretched steps from 0.36 to 0.65 s, and evicted one healthy host in the
  first of two trials. It had a strike from the second bug above.
- When the hosts are split so that neither side has a quorum, the leader keeps trying spares until
  the network heals. Full strength came 2 s after that.
- A slow link is not found with two groups, if its host is the only reducer, or if the trainer makes
  its own exchange.
- The first step after a restore opens the same connections, and has no such allowance.
- We wanted 200 machines and could get 40. The runs of 48 groups share machines, which says
  something of the coordinators and little of goodput.
