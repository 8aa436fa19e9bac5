# A million seeds

2027-01-01

**Problem.** We want a million fresh seeds of the simulator to pass. After the [new detector](one-failure-detector.md),
9 of 1,060,000 failed, three of them because a clean stop had not saved its last step. The checker also
dropped most of its rules once a run had lost entries, which one seed in twenty does. And the simulator
lacked `run.stop()`, sharded trainers and the hosts' reports of the store.

Seed numbers change with nearly every change to the simulator, so they are left out here. Each failure was traced with
`spareline-sim --seed N --trace`.

## A checker that goes back with the log

The checker now keeps a bookmark for each committed entry, and a replay for each branch of the log. When the run
moves to another branch, it restores the bookmark of the last common entry, and all rules go on. We expected a crop
of failures from the 5% of seeds that had been unchecked. The first 12,000 seeds had 673 such losses, and no failure.

## What was wrong with the product

| What a seed showed | Cause | Now |
|---|---|---|
| A stop ended after 2 s without a checkpoint. | The only other host had been drained, and a stop did not wait for a second disk. | It waits `final_save_s`, as for any other obstacle. |
| A stop waited two minutes and saved nothing. | The checkpoint that had just been restored was damaged, and nothing was saved until a restore had taken a step. | A held run ends its restore if its state needs a save. |
| A stop on slow links never got its copies. | Each copy timed out after 60 s and began again, and only uploads counted as progress. | A job's time follows from the link and the queue, and doubles after a timeout. Copies count. |
| A stop kept a replayed state that differed from the log. | Only the next step's votes checked a replayed state. | A held run compares its digests with the log too. |
| The leader changed every 1.5 s for good. | Two hosts could send but not receive, and no leader lasted long enough to replace them. | A handover that did not help makes the next wait 4, then 16 times as long. |
| Hosts never followed a leader again. | They remembered a term that old disks had lost, with no commit to veto the log. | Hosts report their term. A leader that keeps its majority holds an election beyond it. |
| A resync that reached no peer was never noticed. | Its rank had no parameters, so it could apply every step. | Only data from a peer is progress. |
| A healthy standby was blamed. | It had idled through a long step, and the commit made its last report look stale. | It gets time to report. |
| A dismissed or refused host did not exit. | It waited in a collective for a group that had moved on. | It gives up that task. |
| A replacement took its slot before it had warmed up. | A restore gives all groups the same version, and it had been ready in another group. | Readiness ends with the slot. |
| A good batch was skipped. | Two machines gave NaNs, and the second was drained before its next step could show that it was bad too. | A new host in the checking group cancels the skip. |
| A group stayed out for hundreds of steps after its fault had ended. | The quorum had retried its hosts at once, and each try doubled their quarantine. | Only a fault after a whole quarantine doubles it. |

The handover first doubled its wait each time. In the staged test, the hosts were then still not replaced after 30 s,
because the leader waits 15 s when most assigned hosts are silent.

### Updates that need the whole group

This was the richest source, because nothing had ever simulated it. In 14 of the first 5,000 seeds such a group never came back.
Its ranks must resync to the same step, and they kept missing each other:

1. Two ranks resynced in turn, each giving up just before the other was ready. A rank that gives up now tells
   the others, and all start again together.
2. With three ranks, one arrived just after the others had given up, waited alone, and spoilt the next attempt.
   A step that one rank has given up is now given up by all.
3. The delay for `resync_mbit` made the ranks ask at different steps. Such ranks now ask at once.
4. Starting again with every step, a rank never timed out on a source that it could not reach. Each resync now
   asks another peer first.

The last of these was caused by the first fix. One more failure was our model's: it aborted an update as soon as the
group's version changed, where the Python package does so only if the update also stands still.

## What was wrong with the checker

It demanded some things that no product could do. Each rule was narrowed to leave out just that case.

- A repair had 4 s, even on a link where one shard takes 26 s, and even if nobody had found the damage yet.
- A stop had to end while every disk of a rank was full. The simulated operator now makes room.
- A host that was exiting counted as a live copy, and a shard written 15 ms earlier as known to the leader.
- A hang in one group and a bad batch in another had the 30 s of one failure, with steps of 16 s. For the campaign below, such a step got one
  more step, for computing the batch again. That loosened a limit where the product could do better, because a check
  need not wait for the slowest group. The limit has been put back, so such seeds fail again until that is fixed.

## The old exceptions

Two hosts that hang while one builds its model are now replaced in time, so that exception is gone.

A lone group that no other host can reach is still excused from returning to full strength. If the one link between the last two groups
breaks, nothing shows which end is at fault, and the group that is kept may be the one that is cut off. It trains on, but
nobody can copy its state or its checkpoints.

Without the rule that narrow links must be declared, 12,000 seeds passed. A campaign of 384,000 then had about 40 failures, all
on undeclared links of 11 Mbit/s or less. The bound fell from 20 Mbit/s for each group to 16 plus 4 for each group.

## The last campaign

At the commit "Report allocated memory beside resident memory", 3 of 1,056,000 fresh seeds failed. The goal was none.
No seed committed a wrong step or lost a commit within the disk budget. It took five minutes on 176 cloud cores.

    spareline-sim --seeds 400000000..401056000

| Seed | What happened |
|---|---|
| 400565149 | One host was cut off from all others, and the leader first evicted the healthy end of one of its links. A second fault then hit the last group, and the run restored a checkpoint. Still open. |
| 400559031 | A retried replay went back to step 0, though it had written a lost checkpoint again 0.8 s earlier. Not traced further. |
| 401008979 | The checker counted the disks of two hosts that had just been dismissed. With that corrected, it passes. |

Earlier campaigns showed three more weaknesses, each once, which are not fixed. On a narrow link, a standby that is cut off from
one of two peers may never catch up, and is not replaced. A leader that was elected in the middle of a run can wait 20 s
for missing hosts after a resume. And a run that has grown cannot shrink again while the groups that would stay have no hosts.

## The size of `leader/`

It was meant to end below its 3,086 lines of 4156e9a, and it has not. We took out about 130 lines: dead state, five ways to
look up a group's version, and rules that read only the run state or belong to placement. Over the same hour, plain comments,
changes of plan, the review of doubtful batches and stored sums added far more. It now has about 4,350 lines without tests,
of which the last two features have 820.
