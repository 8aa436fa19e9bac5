# A review of sections

Leads, votes by section, the short commit, snapshots on a thread and bounded shards all came on one day. Somebody who wrote none of them
read each change, and looked for a case that breaks it.

## Method

The random runs have at most four ranks, so a section has at most three members, and nearly every one of them is a sample. The review therefore
added two things, neither of which is kept:

- 600 random runs in which each group is one section of six ranks. Two failed, both for the first finding.
- Thirteen faults, each on a lead and on a member, for five lengths and at six moments of a step, in four groups of six, with and without leads.
  Apart from the first finding, leads added at most 0.4 s to the worst time for the next six steps.

## What broke

**A whole section discarded its state.** A spare that has just got a slot is still behind the lead of a working group. The first short commit sent such a
link only the digest of the spare's rank. The voters there found none for theirs, took their states for corrupt, and were blamed. One run fell below its quorum.
A link with any host that does not vote now gets all digests. This was never on the main branch.

**A lead that heard nothing cost all its members their slots.** It still sent heartbeats, so the leader took the members for silent, blamed them and replaced
them. One bad port would use up a spare for each rank of its section. The rule is older than leads. The members are now excused while their lead reports that it is deaf.
That was not enough: once the lead is replaced, the rule looked at its healthy successor, while the members were still behind the old one, which they leave after 3 s.
So a host behind a former lead also gets the longer wait before it is replaced. It is not excused from eviction, which would have no end.

If the step is about to end, the members' timeout is shorter than the time after which the lead says that it is deaf. They are then still blamed once.
The lead could report how long it has not heard the leader, but after a stall of the leader that would blame a healthy lead for a dead member.

**The leader could go on believing a vote that was void.** It takes a vote to mean that the host can reach the next step. If the round was aborted and the member
was back where it had been before the lead's next report, the lead saw no change and said nothing. A vote now always puts its member in the next stride.
A unit test shows this. No simulated run came to harm by it.

**A section never voted for a new leader.** This was in the experiment in which a lead adds up its section's votes. The lead remembered
that it had voted, and nothing told it of a new session, so a leader that stopped between the votes and the commit left the step stalled. The patch now has that call.
A staged test failed without it, and has not been run with it. The rest of that patch was only read.

## What held

These were settled by reading, and by the runs above. None has a new test.

| Suspicion | Why it holds |
|---|---|
| A step commits without some rank | Each vote still reaches the leader, which counts it only from the host's present link, slot, generation and step. **Review this again if a lead ever adds votes up.** |
| A wrong digest hides in a section's hash | Each round of the hash can be undone, so one wrong digest always changes it. On a difference the leader compares rank by rank. |
| A short commit meets the wrong round | It names the restore, the generation and the step. On a mismatch the host opens a new session. |
| A lane's difference meets another rank's lane | A lane's version includes its rank, and a resize changes it. |
| The leader reviews a pass that its host has made anew | A group that drops its gradients gets a new version, which is news. |
| A dead member stays covered | A hello, a close and a new session each release it at both ends. |
| A crash falls between a compaction and its snapshot | They are one transaction. Parts that were written ahead count only with it. A log that is set aside loses its leftover entries too. |
| An old checkpoint has too many shards, or another size | Only the choice of writers has the bound. A restore reads the list in the log. |
| The lists of spares and leavers go stale | The three functions that change a role or a drain drop them, and no snapshot has them. |
| The new fingerprint fails a replay after an upgrade | No release has stored one under that name. |

## The tests that changed

All but one are as strict as before. Those of stored sums now name the mode `sync`, since the default's promise has changed, and the default has tests of its own.
The test of which digests a link needs went with its code, and its successor gave each spare a link of its own. That is how the first finding got past it.
`sections.rs` now stages that case.

One is weaker. The test of a damaged log now seals its last write first, because a write is acknowledged 10 ms or more before its seal. A crash in that time,
and then damage to that write, open the log one write older without a word. The gate treats that as an old disk.
