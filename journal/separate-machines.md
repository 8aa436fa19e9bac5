# Separate machines

2027-01-01

**Problem.** Drills share one kernel, one clock and one page cache. They cannot show what TCP does in
a real partition, or what a disk forgets without power.

## 39 machines: faults

39 one-core VMs, one process each, with TLS: three coordinators and 8 groups of 4
hosts with 4 spares. Steps took 300 ms, with a checkpoint every two or three of them, and in three
of the four runs an S3 server on a fortieth machine. Faults came from outside the VMs. The
figures of all runs, and the commands, are in [the earlier benchmarks](earlier-benchmarks.md#on-separate-machines).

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

The cases are kept in `testing/sim/tests/networks.rs`. That test later showed that a leader elected as an
outage ends made the first mistake anew; this last fix has run only in the simulator.

**Wrong guesses.**

- *Slow links want every host to be a reducer.* A model of the link said so, by a factor of four or
  more. Measured, the default's few reducers were 3 to 21 ms a step faster at each of four sizes: on
  one core, a message costs more than its bytes. The default stayed, until we tried the middle (below).
- *Slow disks make hosts fall silent.* Two were evicted at 20 operations a second. With `--history`
  and the log in memory, the same fault evicted nobody. A history is written before each vote, so
  keep it off a disk that may stall.
- *The first step only needs more patience with silence.* The same hosts were then evicted as
  unreachable, which cost them their seats too.

## Where a step goes

On 211 machines (48 groups of 4, 1 MB of gradient a host), the mix of `scenarios/main.toml` gave 87.0%.
Steps took 1,156 ms in the median, against an ideal of 1,050. We had each host stamp its phases in a
throwaway build, and set the clocks against one machine's. The last host heard of a commit after 19 ms and
had its gradient at 1,065. The last part reached its reducer at 1,086, and the last sum its host at 1,139.
Votes and the commit took the rest. The mean step was another 42 ms longer, mostly around faults.

**1. Seven reducers each sent their block to 47 hosts, through one core.** The median step in ms, of a
dozen or more, by the number of reducers:

| Gradient | The old rule | Others | The new rule |
|---|---|---|---|
| 1 MB | 7: 1,156 | 14: 1,115; 20: 1,106; 30: 1,114; 48: 1,116 | 13 |
| 500 kB | 3: 1,126 | 8: 1,105; 15: 1,110; 30: 1,112 | 9 |
| 128 kB | 1: 1,109 | 4: 1,111; 8: 1,111 | 4 |

The rule is now the root of groups × bytes ÷ 256 KiB, where a reducer's bytes and everyone's messages
cost about the same.

**2. That alone gained nothing.** With faults, goodput was 86.6%. Connections were opened by their first
frame, so a spare that entered the roster made dozens of TLS handshakes while everyone waited, and more
reducers meant more of them. Such steps took 1.4 to 1.7 s. Now a host connects as soon as it knows its
lane: to the reducers of the present roster, of the full one, and of any roster with one group less. A
follower asks those same hosts for its sums.

**3. Many delays were 200 ms, which is TCP's shortest timeout.** Sockets now ask for 50 ms, and for a
backoff of a second at most. Kernels before 6.15 cannot do this, and keep their defaults.

The first 90 s of one seed, in the order in which they were run. Each is a single run, and the machines'
noise is worth two or three points, so only the whole is proved:

| | Goodput | With captains |
|---|---|---|
| More reducers | 86.6% | 88.2% |
| and connections ahead of need, for the present and the full roster | | 89.3% |
| and the shorter timeout | 89.7% | 91.0% |
| and connections for the next fault too | 91.1% | |
| All that, but with seven reducers again | 88.4% | |

The published runs came ten minutes later and gave 87 to 89%, no better than our first. By then the
hypervisor took up to 2.2% of a median host's time, against 0.5% at first. So we ran old and new in
turns: 83.9 against 85.7%, and 84.9 against 89.1%.

**Tried and dropped.** CUBIC in place of BBR, and a first receive buffer of 1 MiB, made no difference that
we could tell from noise. Some delays of 200 ms remain, and we have not shown their cause.

**Captains stay off below 1,024 slots.** They take 40% off the load of the leader's machine, and were
ahead in four pairs of runs out of five, by 0.2 to 4 points. But that load is mostly these tunnels' price
for a packet: the process itself uses a tenth of a core. On one machine they
[gain nothing](baseline.md).

## Left as it is

- 2% packet loss once evicted a healthy host of the 39. In two trials of 30 s with 208 hosts and the
  shorter timeout, it evicted nobody.
- The first step after a restore has no allowance for opening connections, as the run's first step has.
  Those now open before the exchange, and no restore on the large cluster evicted anybody. An allowance would
  make a real fault in that step cost 5 s.
- One healthy host fell silent for long enough to be evicted, in three runs of three minutes.
- When the hosts are split so that neither side has a quorum, the leader keeps trying spares until
  the network heals. Full strength came 2 s after that. Likewise, it reseats dozens of hosts in the
  instant in which all of them lose power.
- A slow link is not found with two groups, if its host is the only reducer, or if the trainer makes
  its own exchange.
