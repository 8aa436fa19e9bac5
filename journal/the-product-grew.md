# The product grew, and little of it could go

2027-01-01

**The aim** was to have fewer lines than at e478ea6, by removing mechanisms. We missed it by about 13,800 lines, or 25%.

    experiments/count-lines.sh e478ea6
    experiments/count-lines.sh

The script counts Rust and Python with their comments, and leaves out tests. The second column is from the day of this entry.

| Part | e478ea6 | Now | What came |
|---|--:|--:|---|
| The Python package | 12,405 | 17,136 | Checks of a script by its behaviour, and the exchange, probes and transfers on NCCL |
| The coordinator's core | 11,700 | 15,043 | Blame inside a group, slow machines, machine blocks, transfers and errors of the script |
| The command | 3,394 | 4,415 | A launcher for each machine |
| The coordinator's runtime and monitor | 4,680 | 5,112 | |
| The host's core | 7,086 | 7,040 | Transfers came, and the all-reduce of simulated hosts left |
| The other crates | 16,168 | 17,213 | |
| **All** | **55,433** | **65,959** | |

**Moved lines** flatter that figure by 278. That is what the product lost when [the all-reduce moved](the-house-again.md) to `testing/`.

## Where we looked

We searched every file for repeated passages, and for functions, fields and variants that nothing uses. No repeat was longer than eleven
lines, and everything has a user, if sometimes only a test rig. Then we read the parts where two mechanisms seemed to do one job.
That was about an eighth of the product, so there may be more.

| Pair | Result |
|---|---|
| A host pinged the peers of its exchange with one component, and its neighbours with another. | **Merged**, for 72 lines. The exchange now only says whom it waits for. All staged runs, the drills' tests and 20,000 fresh seeds pass. |
| A slow host has a quarantine, and its group also sits out. | Both stay. The quarantine is in the leader's memory and keeps a spare from any slot. Sitting out is in the log, and ends when the quorum is at risk. |
| Counters in a module are found by their progression, and changed attributes by a test of the gradient. | Both stay. The test leaves out what a pass sets, so a counter whose effect begins late would go unseen. |
| Rules whose [mutants](two-million-seeds-and-the-mutants.md#the-mutants) survive because "another rule has the same effect". | We read two, and they stay. Each guards a race that the other rule does not see, such as a change of checkpoint during a prefetch. |
| The lane and the group each put events around their collectives. | Both stay. The lane counts marks, and the group polls each stream on a thread. One mechanism would save about five lines. |
| `sendfile`, early frames and the interface to the all-reduce serve only simulated hosts. | They stay, because the drills' goodput depends on them. |

We took no special case out of the leader on the word of the seeds alone. Those of its rules that we read are mostly about how soon
something happens, which a seed does not judge, and the last faults that the simulator found were rarer than one in 20,000 seeds.

So the lines are features, and not copies. To end below 55,000, a feature has to go. The largest that could are the integrations
(2,900 lines), the planner (2,300) and the checks of a script (1,900). That is a decision about the product, and no tidying.

## A second look

We then read about half of the product: the command, the network, the store, both runtimes, the planner, the monitor, placement, and most of
the host's core and of the Python package. Most of the leader, the run's state, checkpointing and consensus are still unread.
We also compared the functions of an unoptimized build with those that the linker keeps. It dropped 25 of 2,259, and nearly all of those serve the simulator or a test.

| Removed | Lines |
|---|--:|
| The coordinator's own thread, for which the command only waited | 34 |
| Branches for systems other than Linux | 26 |
| Functions, fields and an attribute of the exceptions that nothing used | 56 |

That is 116 lines of 66,141. Fixes added more in the same hours, and the count then stood at 66,319.

| Also considered | Why it stays |
|---|---|
| Four functions in Python walk the objects of a script. | Each has other bounds, so a shared one with their options is no shorter. |
| Lightning's check of modes, and the check of copies in the hooks | They refuse a script earlier than the general checks do. |

## One word, one meaning

| Was | Is |
|---|---|
| The run's `hosts_per_machine`, which was not the size of a machine | `hosts_per_block`, as in a plan |
| Placement's *block*, for the ranks that share a domain | *Segment*, as in Slurm |
| `SumPlan`, `LoadPlan` and a resync's `Plan` | `SumHandling`, `LoadSources` and `Chunking` |
| The exchange's `Plan`, `Stream` and `Probe` | `Roster`, `SideStream` and `PathProbe` |
| A host's `Replica`, which was neither a data-parallel replica nor one of Raft | `Slice` |

A *plan* is what an operator intends for a run: the planner projects it, and a rewind or a resize changes it.
*Block* alone still means a piece of a sum, and in the gate a range of terms. Ranks form a *machine block*.

The last fixes, mostly checks of scripts and probes of paths, took the count to 69,197.
