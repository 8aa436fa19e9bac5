# The cases again

The [cases](one-harness-for-the-python-tests.md) that first showed this round's bugs had not been run as a whole since about 200 later fixes.
They were run at commit b24bcb67, with a debug build, ten at a time on 16 shared cores. That took 18 minutes, at a load of 76 to 206 on 32 cores.

**Of 213 cases, 211 passed, one ran out of time, and one was not run.** None showed a regression.
In a second run, with the fixes up to aa3e5541, 211 passed again. The one that had run out of time was among them, and [another failed by its own mistake](#the-case-that-was-wrong).

| Area | Passed in the first run |
|---|---|
| `storage` | All 31 |
| `control` | All 18 |
| `data` | All 40 |
| `promises` | All 16 |
| `scripts` | All 41 |
| `titan` | 14 of 15 |
| `security` | All 16 |
| `gpu`, on the fake GPU | All 3 |
| `gradients` | 12 of 13 |
| `known` | All 20 |

A pass means that the bug does not show. For many scripts that is because they are now refused.

## The case that ran out of time

The job of `titan/a-kill-in-the-last-validation-loses-the-export` had not ended after the case's 200 s, at a load of about 170. Its folder was not kept, so we timed the same job with the same fault on fewer cores, and without that limit.

| Cores, all shared | The job took | A process's main thread computed for | It waited for a core for | Outcome |
|---|---|---|---|---|
| 16 | 89 s | 18 to 24 s | 4 to 19 s | Status 0, with the export |
| 2 | 131 s | 21 to 25 s | 21 to 36 s | The same |
| 1, twice | 230 and 231 s | 21 to 23 s | 79 to 83 s | The same |

The job starts four processes twice, and needs about 175 s of processor time. So it misses the limit as soon as it gets about one core, without any hang.
In the same minutes, cases that start two processes once took about 70 s. We put the failure down to the load. A rare hang is not ruled out, but none of these runs had one. In the second run the case took 187 s.

## The case that was wrong

In the second run, `control/tiny-gradient-from-step-1` reported a faulty gradient in 61 of 61 steps. It starts three hosts and a spare at once, and counts the steps of the slot that the faulty host asks for.
If that host comes last, the spare has the slot, and the faulty host computes nothing. Of 36 trials, the five in which nobody was blamed were just those in which it came last. Starting it last on purpose gave the same report, with that host an idle spare.

The case, and `tiny-gradient-evicts-the-healthy` with it, now sets itself up again if that host is a spare and nobody was evicted, and fails after eight tries. Its limits, fault and verdict are unchanged.
The two then passed 23 of 23 and 14 of 14 times. With a factor of 1, which nothing can catch, the case still counts that host's steps. Only its author has read this change.

A first attempt started the faulty host ahead of the others. In one of about 60 set-ups the status then showed no slot for it within 30 s. Its logs were not kept, 68 further starts did not repeat that, and the cause is not known.

## What did not run

- `gradients/unbatched-sends` needs PyTorch 2.11, which was not installed.
- The other cases of `gpu` need a real GPU, and are not among the 213.
- `promises/a-majority-does-not-resume` belongs to an open bug, and `make test-open-bugs` runs it.

A second reader has checked the change to `faulty_from_the_start`. It only repeats a set-up in which the faulty host never computed, and fails if that happens eight times.
