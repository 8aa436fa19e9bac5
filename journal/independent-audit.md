# The independent audit

2027-01-01

**Decision.** The promises were listed from the documents, and a checker was written for them before
its author had read any code. It is kept, in [`testing/outside`](../testing/outside/README.md). It judges
service as well as safety, because a run that waits for ever breaks no promise about its log.

## What was run

On one 32-core Linux machine that was busy with other work (load 35 to 175), up to 75 drills at a time.
The times below tell a stall from none. They are not benchmarks.

| Round | Drills | With a finding |
|---|---|---|
| Hand-written: odd sizes, every moment, quiet faults, partitions, disks, signals and garbage from outside | 183 | 6 |
| Random storms on small clusters | 200 | 41 |
| Aimed at jitter, blackouts and the gate | 45 | 5 |
| Random storms on 6 to 9 groups of 4 | 40 | 1 |
| Aimed again, after the first fixes | 63 | 5 |
| Random storms, with a loss for good in their midst | 240 | 9 |
| All 225 hand-written cases and 60 new storms, after the last fixes | 285 | 2 |

    python testing/outside/audit.py '*' --random 440..500 --jobs 75

Of the last two, one is the late ending described below. The other missed its goodput while the load
had doubled every step's time; its straggler was replaced in 2 s, and on its own it passed.

No drill gave wrong parameters, a wrong digest, a wrong shard in a complete checkpoint, a malformed
record or a process left behind. One committed a step twice. The other real findings were bad service.

## Findings

| What was seen | Cause | Now |
|---|---|---|
| Step 10 and its successors committed twice. One coordinator was stale, one came back empty, the third was away, and every host was wiped. | The gate counted an empty disk towards a majority, on the word of hosts that remembered nothing. | It waits for the third. With an *old* disk this cannot be seen, and remains a limit. |
| After a blackout that 2 of 4 groups did not survive, the run never resumed, with three sound disks and `min_groups = 2`. | The missing groups could have been a quorum, so they were awaited as witnesses. | Groups that the log knows to be dead do not count. With every coordinator back, a quorum's hosts suffice after 3 s. |
| A blackout of 1 s stalled the run for 18 s if one domain stayed dead. | A new leader waited 15 s for any host that it had not heard from. | Not if those that it has heard from show a blackout, or the log knows the host to be dead. |
| Healthy groups were evicted with `jitter` at 0.5 and above. | The deadline went by the groups that had finished, which are the quick ones. | It goes by how long the slowest group usually takes, too. |
| A spare that hung before it had a model kept its group out. | Building a model was allowed 15 minutes. | It gets 100 times what its lane took, and is not chosen again while it hangs. |
| Hung hosts that had been seated elsewhere kept groups out for 15 s and more. | Each earlier fault doubled the patience with them. | Not for a host that says that it is stuck. |
| Unrelated NaN faults halted five runs for good, as a "bad batch". | Any two hosts of a group convicted its batch, even of different ranks, or known for NaNs. | It takes two sound hosts in the same slot. |
| NaNs in a replay halted the run, with no state left to read. | They were taken for the model's. | The log shows that the step was finite, so the hosts are blamed. |
| The drill failed a sound run for "committing without a majority". | Its checker paired overlapping pauses wrongly. Reading that code showed that it also let a pause outlast a kill. | Both are mended. |
| Scenarios with fewer parameters than ranks, or a cap such as 12.5, were refused. | Validation. | They run. |

While checking these fixes, the simulator found a livelock: a host that was handed a slot lost its
state, resynced before the leader noticed, and never joined the round. It now keeps the round. It also
showed a step committed twice after an empty disk and a power cut, with the third coordinator away and
the hosts' last marks unsynced. An empty disk no longer makes a majority. With an *old* disk it
remains the first limit of [the gate](rejoin-gate.md).

Most fixes have a drill in `crates/cli/tests/drill/faults.rs`, or a test beside their code. Those for
jitter and for the 18 s stall are about time, and are held by cases of the outside audit alone. The
livelock, and the patience with stuck hosts, have no test of their own.

## Left as it is

These are in [GUARANTEES.md](../docs/GUARANTEES.md).

- Losing a lane and the leader at once stalled the run for 16 to 18 s, as the new leader could not tell
  that the lane was dead. Followers now remember who hung up on them, which made it 1.4 s in one drill.
  With captains, they have no such connections, and the wait remains.
- With the exchange five times as long as the compute, on 8 Mbit/s, a resync had not ended after 33 s,
  and no checkpoint had completed in 58 steps. Both get 4% of a full link, so that steps stay within 5%.
  The same case does return to full strength within 70 s.
- With steps of 40 ms on a loaded machine, one or two more committed after a run's time was up. The
  third audit ended that.

## What the audit got wrong

Most of the second round's 41 were not findings of their own: scenarios that were refused for too few
parameters, and the audit's own false alarms. It paired overlapping faults wrongly, just as the drill's
checker did, since the record did not say that an undoing omits nodes that another fault still holds. It
also expected a NaN from a rank with no parameters. It sees no packets: what hosts sent is known from
their histories, their shards and their final state.

## A second audit, at commit 2aafbb5

By another auditor, who had written none of the code. The same machine, at a load of 15 to 69. Each
drill was run once.

    python testing/outside/audit.py '*' --random 700..760 --jobs 60
    python testing/outside/audit.py --random 100700..100724 --jobs 24

| Round | Drills | With a finding |
|---|---|---|
| All hand-written cases | 225 | 2 |
| New storms on small clusters | 60 | 0 |
| New storms on 6 to 9 groups of 4, eight of them with captains | 24 | 0 |

No promise was breached, and Spareline itself was not changed.

- **`quick-steps` ended three steps late**, by 0.7 s. Its 40 ms steps took 200 to 300 ms at the time, and the
  drill's request to hold reached the leader that much later. This is the late ending above, and remains.
- **`one-host` completed no checkpoint.** That is right, and the audit was wrong to expect one. Its
  check of service now passes over a lone host. Its check of promise 2 had let a lone host get by with
  one copy, and now demands two.

**Coverage.** Each promise has checks in `promises.py`, but for the third. Its 30 s and "no rollback" are
held by `service.py`, whose limit goes by the step's time and is usually far lower, and by the drill's own
verdict. Nothing from outside reads a manifest, or uses `accept-loss` or PyTorch.

### Three tests that the code's authors had changed

| Change | Verdict | Now |
|---|---|---|
| A lone host completes no checkpoint (48acee4) | Right, and stricter: the judge had accepted one copy. But it asked the ledger under test whether the host was alone. | It counts the simulated hosts. |
| A lost checkpoint need not be restored (ff2b649) | Right in kind. But it called a checkpoint lost even if the store had it. | A shard in the store, under a manifest, is not lost. |
| A commit may be forgotten | Too loose. Any lost disk, even one empty one, excused every unremembered commit from then on. It also excused hosts that were sent away. | Only an old disk or the loss of most disks excuses, and only entries up to the last that those disks had held. |

With the stricter judge, seeds 0 to 159,999 pass but for the known 101880, and each removed safeguard is
still noticed. None of those seeds forgot a commit, so they do not exercise that exemption. It is still
generous in one way: a host that loses power is taken to remember nothing, even what it had synced.

## Once more, after a fix to the archivist

255 drills (`'*' --random 800..830`) had one finding, and no breach. In `random-820`, both hosts of a lane had
been drained, and waited because the quorum could not spare them. When the run was held, each left on
the strength of the other's copy, and the run had to restore. One holder of a lane now leaves at a time:
see `the_hosts_of_a_lane_do_not_all_leave_on_each_others_word`.

After that fix, 265 drills (`--random 810..850`) had one finding, and no breach. In `random-836`, a host hung
in a run that was at its quorum, had no spare, and whose hosts were being drained again and again. It
stalled for 8 s, the last 6 of them after the last restart. The third audit traced it.

## A third audit

By a third auditor, while others were changing the code, so the rounds ran on a dozen successive builds. The same
machine, at a load of up to about 100, with 12 to 20 drills at a time and their folders in memory.

The judge now also reads the store (manifests, shards, retention, an export), and checks that compute, caps
and warm-ups are really paid for. It had drawn only faults that came at any time and were mostly undone, on
tiny states. Six [families of seeds](../testing/outside/README.md) were added.

| Round | Drills | Real findings |
|---|---|---|
| The old storms, small and large | 144 | None. |
| Faults in the recovery from other faults, all undone | 270 | None. |
| Damaged files, and commands meanwhile | 72 | None. |
| Extreme steps and gradients | 132 | Two. |
| Narrow links | 130 | Two. |
| A loss for good in a slow recovery | 252 | Three. |
| Two losses for good, nearly at once | 200 | Two. |
| The hand-written cases, early on | 229 | One, in a case written for `random-836`. |
| The hand-written cases, before the last fix | 231 | None. |
| After the last fix, at ebdfd19: `hang-lane-in-turn` and new seeds of four families | 88 | None. |

Nastier *timing* found nothing. What found things was a fault that is never undone, in a run that cannot
go on without a repair, and links so narrow that a transfer outlasts a deadline. The simulator heals
its world before it demands progress, and its links have no bandwidth, so it had seen none of these.

| What was seen | Cause | Now |
|---|---|---|
| A step committed twice, with other groups, in a drill written for it. | The gate's first limit. | [Narrowed](a-round-in-doubt.md), not gone. |
| A history in which a host applied a step in one group after it had moved to another. Its state was right. | It hung in an update that it had voted for, and recorded the move first. | The move is recorded after that update. `hang-lane-in-turn`. |
| `random-836`: 1.2 MB took 3.7 s over an idle link of 50 Mbit/s. | Donors held bulk traffic back while an exchange was open, and it was waiting for the hung host. | An exchange that only waits frees the link. |
| A hang at quorum stalled the run for good, with the relief at 50%. | Half of its requests were with the hung donor. Each timeout took back a few, narrowed the window and doubled the wait. | An overdue donor loses them all. `hang-at-quorum-slow-link` stalls 5 s. |
| A run at quorum never got past the first step of a replay. | Understudies were not told where the checkpoint is. | They are. |
| A hang, and the death of a mate, stalled a run at quorum for good, with spares at hand. | Only hosts that had fallen behind were given up, and in a pause nobody does. | One that is stuck at a task that its peers have done is too. |
| A run waited for ever for a hung host with the last copy. | It had the last sum, and so counted as a copy, but never applied it. | It is waited for as a silent one is. |
| The second of two groups was fenced each time that it returned. | Fetching the last sum took longer than a newcomer was allowed. | Its time starts when it has the sum. |
| It was never let back in at all. | It was told to warm up only if a poll found it current, which it was for a millisecond a step. | One step behind will do. |
| One group's fault stalled a run for 26 s at 1 Mbit/s. | A follower asked for 2 MB of old sums, and the lone group waited for all of them. | At most 2 s of the link is kept. `tight-link-lone-group` stalls 5 s. |
| A holder that was cut off held a restore up for 10 s, and healthy hosts were blamed. | Fetches went on waiting for it. | They begin anew when the leader drops it. |
| With a save every few milliseconds, the store was not cleared for seconds. | The sweep waited for a moment with no catalog entry on its way. | It does not. Only the audit's check of retention holds this. |
| Runs ended up to three steps late. | The drill's request to hold raced with the steps. | The leader knows the time beforehand. The audit's allowance went from 250 ms to 1. |
| Scenarios with 2, 4 or 7 coordinators were refused. | Validation. | Up to 9 run. |

**Left as it is.** The other findings of `service.py` were stated limits: 15 s for a silent last copy, 6 s and three
steps for a joiner that hangs or is cut off from its lane, and a lone coordinator that waits for a paused group as a
witness. `witness-paused-one` had hidden that wait behind a late commit; its pause now ends. Still open, and seen only by
reading: a host that hangs in the idle check of its state, before its crew is told to warm up, shows no sign that
would have it replaced while the run is paused.

**What the audit got wrong.** It deleted the marker files of data
folders, which hosts then rightly refused, and it damaged every copy of a checkpoint behind the back of the
drill's checker, which then rightly complained.

## A fourth audit, at commit 1e48a1b

By a fourth auditor, on one build. The same machine, at a load of 10 to 37, with 35 drills at a time, each run once.

    python testing/outside/audit.py '*' --random 9000..9068 --jobs 35    # and 109000..109068, up to 709000..709068

First, one passing record was doctored in 20 ways that span the five promises, from a flipped bit to a
stall of 31 s. The judge noticed each, by the check that is meant for it. Then the 232 hand-written cases had no
finding, and 544 new seeds, 68 of each family, had eight. None was a wrong state, a step committed twice or
a bad checkpoint. The first two were then fixed: a lone group that hangs in its update is fenced, and spares count as witnesses.

| Seed | What was seen | Cause |
|---|---|---|
| 709034 | One group was fenced for a hang, and the other hung before its last update. Nothing committed again, with a checkpoint and four spares at hand. Two longer runs each stalled for 170 s, to their end. | The hung host stays in the roster, having no peer to lag behind, and a restore needs an empty roster. So the 15 s of promise 5 never apply. Healthy joiners are blamed in turn. |
| 709055 | One group was cut off, the other died, and all coordinators restarted with sound disks. They stayed gated to the end, 53 s, with four spares. The status named `accept-loss`. | Only seated hosts are witnesses, and a quorum of them must answer even when every coordinator is back. The guarantees state that wait only for a missing or single coordinator. |
| 609038, 609039 | Stalls of 7 to 8 s at quorum. | A joiner hung or was cut off: the stated 6 s and three steps. |
| 209000 | A slow group held up a replay for 6 s. | The first step after a restore is allowed 5 s more. |
| 209026 | A stall of 23 s. | The only group began a step while slowed 30 times, and that step outlasted the fault. |
| 509016 | A stall of 23 s. | Five joiners shared one donor's 1 Mbit/s, which takes 20 s. The audit allows for one. |
| 9014 | A spare paid no warm-up. | It went back to the slot that it had last held, which the workload does not count as new. |

### The simulator's checks, since c5bfb10

| Change | Verdict |
|---|---|
| In a round in doubt, one vote in each lane will do | Looser, and justified: it is the stated design, and a wrong vote is still a breach. But the judge asks the product's own `has_leapt`, and so would share a mistake in it. Nor is the case rare: 60,000 seeds excused a missing vote 397 times, 344 of them with no log set back or lost. |
| Full strength is not demanded if two hosts hang while any builds a model | Stricter for one hang, but looser than it need be for two, as the builder may be healthy. Neither this exemption nor the old one applied in those seeds. |
| The rest | Stricter or the same: more kinds of fault, slow meetings, and links that a whole crew needs. |

Those seeds, 2,000,000 to 2,059,999, all passed.

## The fixes, audited in their turn

A fifth auditor ran 378 drills on the two fixes (f186648), and found no wrong state. But the first fix was
wrong twice over, although its own test and 100,000 simulator seeds had passed:

- The leader timed the hung update by the host's last progress, which each change of seat resets. The restore
  came after 33 to 73 s.
- That clock also ran while a healthy host waited for a slow mate. It was fenced the moment that the step committed.

The host now times its own update (bc887bc). With the auditor's scenarios, the stall was 18.3 s in three runs of
three, and no healthy host was fenced in eight. The auditor also saw that a wiped spare could count as a witness; it
no longer does. Left untraced: in seed 210002, two steps committed up to 111 ms after the drill's time was up.

A sixth auditor then ran 387 drills at bc887bc, beside the whole test suite, with no breach. Of two findings, one was
the audit's own (411007: it had truncated every copy of the checkpoint that it then missed), and one the stated limit
on checkpoints over a full link (511013).
