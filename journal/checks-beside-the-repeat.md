# Checks beside the repeat

2027-01-10

**Problem.** On 48 machines [a launch took 14.3 s and a power cut 22 s](the-fourth-table.md#faults), against targets of 12 and 20. With noisy kernels the warm-up's longest path had five passes: the first, two for its repeat, and two for the longest other check.
A power cut added three: the comparison with the log, a pass that led the main group to the code after the last step, and the new step.

**A power cut now adds two. A path of three passes was built, and [taken back](#why-it-was-taken-back), so that path still has five.** Nothing was timed on many machines.
The columns after 7acff176 and the figure of 5.3 steps below include the design that was taken back. What remains [takes 6.1 steps, and shortens no launch](the-last-changes-timed.md#recoveries).

## What each change gains

Eight groups with noisy kernels, passes of 1.5 s and 2 MiB of gradient shared four cores of a busy machine. The power cut had two steps to replay. Old and new took turns, and every run ended with the weights of plain PyTorch.
The times count from the moment that the last worker had built its model, since eight imports on four cores say nothing. The driver is not in the repository.

| In seconds | 7acff176 | With leads, before the last fix below | With leads |
|---|--:|--:|--:|
| A launch, until the first commit | 9.6, 9.3, 9.7 | 8.1 | 7.5, 6.9 |
| A power cut, until the first new commit | 14.2, 12.9, 13.5 | 11.8 | 10.0, 10.4 |
| Warm-up passes of that launch, in all | 30, 30, 29 | 23 | 19, 18 |

| Change | By itself |
|---|---|
| Other checks run beside the repeat | 1.2 s of a launch and 1.7 s of a power cut, in one run |
| The pass that is compared with the log delivers the last step | From the end of that pass to the new commit: 3.5 s before, 1.8 s after |
| Libraries are hashed during the first pass | That was 0.36 s of the path in a profile |
| A group follows the second lead even if the first has ended | The table's last two columns |
| The leader holds a question back until its verdicts have come | Not measured. At 480 groups each asked once a second, with three handshakes. |

At 480 groups the median machine spent 16 s in passes after the power cut, which fits all of the checks. We guess that a question went unanswered, after which a process never asked again. It now tries twice.

Three groups with steps of 5.1 s made their first new commit **5.3 steps** after the model was built, in one run. [It had been 7.1](steps-and-recoveries-timed-again.md#recoveries), and 4.3 while verdicts outlasted their job. The target is 4.

## Who ran what

This design is in 261c3915 and cffcfa63.

The first group to ask writes the checksum and a sketch of its first gradient into the leader's table, and repeats its pass. That is a *lead*. If the next has other bits, it becomes a second lead, because noise needs two.
Each further group with such a gradient knows under which key the other checks will count if the leads pass. It takes one of those checks under that key, or else waits.

The repeat must be a process's second pass, or a value that alternates could have come round. So a group that has run another check, and then finds no verdict that holds for it, repeats its pass only to be refused or to learn its own noise.
It goes on only if a lead has passed, and otherwise starts over. A group that has only waited stands in for a lead that has died.

| Option | Why not |
|---|---|
| Let the repeat's pass serve the checks of the data too | It saves a pass only for scripts whose batches have no tensors, such as our benchmarks'. |
| Have every group without a check repeat its own pass, as before | The last machine to import would set the pace. At 48 machines it was 1.4 s behind the median. Compiled scripts still do that, because their second pass may compile again. |
| Join first, and let only the first new commit wait for the verdicts | A group that checks must keep the first weights, so it would miss the replay, and then need a resync and a trial. The restore and the replay took under 0.4 s here. A refused script would also have fixed the run's model. |
| Keep verdicts for the next job | [Their key has holes.](one-warm-up-pass.md#no-verdict-outlasts-its-job) |

## Why it was taken back

Most processes of a launch took the repeat's verdict over, as later ones always have. So the key's three holes applied to that check at a launch too.
An independent test started two processes together, and on one of them a library's counter scaled the loss. Each used to repeat its pass, and that one was refused. With leads it passed its warm-up.
A group that runs another check first cannot be cleared by a later repeat, so no form of this design keeps the check. The test is `test_each_process_of_a_launch_repeats_its_own_pass`.

The held question, the early hashing of libraries and the delivery by the compared pass stay.

## What stands in the way

- **A restart of few groups.** Its passes are the first, two for the checks, the comparison and the new step, which makes five. The checks have six passes in all, so three groups cannot do with fewer than two each.
- **The time between passes.** After the first pass, reading the script takes about 0.8 s. After the last, a full garbage collection and the join take 0.7 s. A restore adds 0.4 s, in which the leader makes sure that no live copy is left.
- **The connect and the load still follow the warm-up.** At 48 groups the connect's 1.7 s lie beside the first step's pass of 1.5 s. At 480 they took 5 to 13 s, and with a real model the load would take seconds too. To overlap them, a host would need its slot before its checks have passed.

## Kills

| Case | Share | Batches lost for each kill | Target |
|---|--:|--:|--:|
| Six groups and five spares, steps of 4.2 s, a kill in each of 20 steps | 60% | 2.3 | 70% |
| The same with steps of 2.2 s, in which the imports fill our four cores | 36% | The spares run out | 70% |
| Four groups of two under FSDP2, three spares, steps of 2.3 s, a kill in every four of 24 steps | 78% | 3.5 | 88% |

Each row is one run. With a spare at hand, a kill costs the batch in flight and the new process's trial. It costs a third batch if it comes so late in a step that the spare misses the commit.
A sharded spare also builds its model and warms up only once it has its rank.
Two batches of six leave 67%, or 83% with a kill in every second step, and two of sixteen leave 87.5%. **So none of the three targets can be met while a new process is compared with an older one in a step of its own.**

A killed worker was a spare again after 13 to 14 s in the first row. Of that, 4 s were its warm-up pass, and most of the rest its imports.
The launcher keeps an imported process ready for each rank of a native group, but used it only after a planned restart. A killed rank now gets it too, which we have tested but not timed.
We did not give one to other workers. It takes 400 MB each, every short job would import twice, and it gains nothing while a spare is left.
