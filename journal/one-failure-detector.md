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
