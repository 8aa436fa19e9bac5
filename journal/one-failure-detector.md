# One failure detector

2027-01-01

**Problem.** Fault detection had grown by one rule for each bug. The leader inferred what a host was doing
from seven flags in its report, called a host hung in five places, and had 32 fixed durations. In a group
that computes in collectives it could not tell which rank was at fault, and guessed by the failure count
modulo the number of ranks. Of 1,108,000 fresh simulator seeds at 4156e9a, six failed because of this code.

## What the six seeds showed

Each was traced at 4156e9a with `spareline-sim --seed N --trace`, and is staged in
`testing/sim/tests/culprits.rs`. Every test in that file fails on the old detector.

| Seed | What happened | What was missing |
|---|---|---|
| 50314854 | At the quorum, a slow group and an unreachable one replaced each other for 30 s. | The lowest-numbered absent group was always taken back, and got the same deadline each time. |
| 50325940 | Of the last two groups, the healthy one was evicted. The other could receive but not send. | It had the sum and had voted, so it never complained. Its peer's complaint counted against that peer, because a paused third host did not answer either. |
| 50186683 | One rank hung in every pass. Two healthy ranks were replaced, and the group stayed out. | All ranks were late together, and the modulo never reached the right one. |
| 50964060 | One host could not reach its group. A healthy rank was replaced first, and each try took 13 to 22 s. | Nobody tested the links inside a group. |
| 77040370 | The same, and a spare that still hung was given another slot. | A spare counted as busy only while it built its model. |
| 50135506 | A host was blamed for a non-finite gradient 17 s after the fault, and the run paused again. | The report came during a pause, and only participants were judged. |

We had expected one cause, the modulo. It explains one seed. Three needed evidence about links that no
host was collecting.

## The design

Hosts report an `Activity`: phase, time in the phase, whom they wait for, and collectives entered.
`detect` turns the reports into suspicions with evidence, and `respond` applies the outage, quorum and
back-off rules. Neither changes any state.

**One deadline rule.** A host is overdue when it has been in one phase for longer than its peers took over
that phase, plus a margin. The old detector timed the whole step by the leader's clock, and then needed a
correction for each thing that is not the host's fault: serving a snapshot, fetching the last sum after a
rejoin, forming a process group, computing several batches in a replay. Each of those is now a phase, or a
new task, with its own clock. So are evaluation and data loading. The margins are the measured ones of
[how long to wait](how-long-to-wait.md).

**A group is late only when all of its unfinished ranks are.** A rank that is blocked in a collective may be
waiting for one that is rightly still evaluating. We first planned to subtract each rank's blocked time
from its deadline instead. That would hide a slow accelerator, whose process spends its time waiting for
its own kernels inside a collective.

**Naming the rank.** In order: the rank that is not blocked; the one whose own time, without its waits,
exceeds the limit; the one that is furthest behind the same rank of other groups; the one that has held
its slot longest. The lowest count of collectives alone would be wrong, because the stages of a pipeline
enter different numbers of them.

**Links.** A host that has waited for others for half a heartbeat timeout pings two hosts of its group and
two of its lane, or its whole group if it is blocked in a collective. It reports who did not answer, and the
leader evicts the host with the most broken links. Before, a host summed up such pings as a grade of its own
reception. It could not know that a third host was paused, and the leader does.

**Back-off within a step.** At the quorum, the absent group that failed longest ago is taken back, and each
such exchange doubles the margins, so a slow group eventually finishes the step.

## What fresh seeds then found

The first version passed the staged tests at once, and failed about one seed in 3,400, nearly all for lack of
full strength. The one that we traced had a standby that could not hear the leader, which no rule judged.
The simulator then gained links of finite bandwidth, and further campaigns found the rest. Seeds are numbered
as they were at the time. Each case is now a row in a table of `leader/faults/detector/tests.rs` or
`leader/faults/response.rs`, or a test beside the host's code, or a staged run in `testing/sim/tests/`.

| Seed | What happened | Now |
|---|---|---|
| 10019562 | A standby was both deaf and unreachable, and was blamed for each in turn without pause. | A standby is blamed once. |
| 21005592 | On a narrow link, one chunk of state took 15 s and showed no progress. It was requested again and again, and healthy spares were blamed. | Large chunks go in pieces, and each piece is progress. |
| 23007212 | A lone group held back its vote for a resyncing host, and that passed for a stalled reduction. | The host reports that wait as what it is. |
| 34024661, 43033333 | The same wait lasted more than 30 s, once for a standby whose trainer kept failing. | It ends when that trainer fails, or after 20 s. |
| 33049036 | A slow rank finished, and its mate was blamed for the long wait that its last report still showed. | A rank's blocked time does not count just after a mate has finished. |
| 34019976 | A drain cost a group, because the only spare was building its model. | A spare is busy only if it is overdue. |
| 60027473 | One rank began a pass again that its mate had finished. At the quorum, it waited for ever. | A deadlock restarts the group even if the run must pause. |
| 60011657 | A host complained of a link while it still received from others, so nobody had pinged yet. | A complaint counts after a full timeout without progress. |
| 82012873 | The only peer's time was far too short, and one replacement after another was found late. | Each replacement within a step doubles the margin. |
| 82073511 | A host that had its gradient hung in a checksum. | Every phase of a participant has a deadline. |
| 85074913 | Two of three trainers kept failing their own reduction, and were excused as a majority. | That excuse ends after three redos. |
| 101021614 | As in 33049036, but the rank that had finished voted before its next heartbeat. | A vote counts as finishing too. |
| 105000857 | With steps of 20 s, a slow host used the longest margin in its update and again in its pass. | The update counts against the margin of the pass. |

**A wrong turn.** Some seeds at 1 Mbit/s failed because a healthy connection was mute for 2 s. We first
lengthened the hosts' timeouts on capped links. But the silence came from the simulator, which let one
connection send 256 KiB at a turn, where the real pacer allows a millisecond's worth. We corrected the model
and took the longer timeouts out again, since they would have slowed real recoveries.

## The last campaign

At the commit "Count a vote as a finished pass, and a slow update against the margin of the pass", 9 of
1,060,000 fresh seeds failed. The goal was none. No seed committed a wrong step or blamed a healthy host.

    spareline-sim --seeds 200000000..200125000    # and 70,000 to 135,000 from each of 201000000 to 209000000

| Seeds | What is still wrong |
|---|---|
| 208022568 | Two of six hosts can send but not receive. Their complaints change the leader every 1.5 s, and no leader lasts long enough to replace them. One group trains on. |
| 200075023, 204092041, 205004573 | A stop does not end in time after shards were damaged. Not traced further. |
| 200045643, 202094980, 207064882 | A clean stop ends without saving its last step. In the first, the only other host had just been drained. |
| 201114504 | Both copies of a shard stay in one rank or domain. Not traced. |
| 201126183 | A restore does not end in time. Not traced. |

One seed of the campaign before it is also still open. In 105022961 a rank has no parameters, so a resyncing
host that is cut off from all peers still applies each empty sum, which counts as progress. It is never replaced.

All of these are traced and fixed in [a million seeds](a-million-seeds.md).

## Before and after, on real processes

    experiments/eviction/run.sh "OLD_BINARY NEW_BINARY" 0-3 SEED

Six cloud machines each ran one seed (11 to 16) on four of their eight cores, while the simulator kept the
other four busy. The old binary is 4156e9a. The new one is the commit "Show the reason for each eviction in
status, log and run", which also has the rebuilt host and a log that syncs twice, so a difference in goodput
need not be the detector's.

| | Old | New |
|---|---|---|
| Real faults: goodput, % | 81.3, 85.6, 79.5, 84.0, 78.5, 84.6 | 83.1, 83.8, 81.5, 84.1, 80.9, 82.3 |
| Median stall for a hung host, ms | 168, 187, 180, 179, 313, 156 | 139, 266, 149, 162, 177, 209 |
| Longest stall for a hung host, ms | 204, 369, 387, 363, 716, 368 | 420, 433, 587, 451, 778, 439 |
| Median stall for a paused host, ms | 336, 160, 246, 229, 218, 138 | 243, 229, 220, 166, 171, 186 |
| Hiccups: evictions | none | none |
| Hiccups: goodput, % | 78.6, 80.1, 77.0, 78.6, 69.4, 79.1 | 78.5, 80.4, 76.4, 79.1, 73.4, 79.4 |
| 96 busy neighbours, no faults: evictions | none | none |
| 96 busy neighbours: goodput, % | 61.4, 65.7, 62.4, 69.1, 58.8, 65.4 | 59.1, 61.7, 59.3, 67.6, 60.0, 63.5 |

The longest stall for a hung host was worse in all six. We put that down to the longer margin of a repeated
lateness: the old leader timed it by its own clock, while the new one waits for the host's next report. That
margin is now one heartbeat interval shorter. Goodput among busy neighbours was lower in five of six runs,
with no eviction in any. We have not found out why.

On a 32-core machine at a load of about 55, the scenario without faults evicted nobody in two runs of 45 s with
steps of 40 ms, and in one run of 85 s with steps of 20 s.

## What it cost

We expected `leader/` to shrink by a tenth. The first version was 3,302 lines without tests, against 3,086
before: evidence, the naming of ranks and the invariants are all new. Merging the deadlines of participants
and standbys, and reading the history of broken links from the ledger, brought it to 3,069. The fixes above
have since added some 50 lines, so the folder is no smaller than it was. The table tests are another 500.
