# One deadline for a stop

**Problem.** A pre-emption lost its last steps in four ways, under default settings. Each of a stop's waits had its own constant, and most came from `final_save_s`, which is four times the default notice.

| Case, on real processes with 30 s of grace | Before | After |
|---|---|---|
| Three of four machines get SIGTERM, and the fourth 40 s later | The run trained through the notice, and the store lacked about 75 steps. | The last step is stored. |
| The store's mount hangs on one machine | Not saved in 8 of 10 runs, and saved after 46 s with a longer grace period. | Saved after 3 to 11 s. |
| The same on the first machine, which has eight workers | The launchers failed after 185 to 229 s. | Saved after 16 s, and after 5 to 9 s once that machine is known. |
| The main group exports in `on_step` for 70 s | Saved after 67 and 88 s. | Saved after 7 s. |
| A pin is being uploaded, and an upload takes 18 s | The store had the pin only. | The store has the last step only. |

The figures after the change are from a few runs of a development build on a shared machine.

**Decision.** The log records the time that is left, and each wait takes a sixth of what the save does not need. There are six waits in a row, and a share of what is left never uses it all up.
The entry holds a duration and no time of day, because no decision may depend on a wall clock. A new leader subtracts how long ago it applied the entry.
[The rules](../crates/coordinator/core/src/checkpointing/README.md#a-stop-with-a-deadline) list each wait.

## When the run is held

| Rule | Outcome |
|---|---|
| When the workers without a signal cannot make a quorum | Not built. It also holds a run whose other group has the whole state, and can save at its own signal. |
| When every copy of some rank has a signal, and any copy counts | The simulator showed the hold coming and going at each step. A standby has the state only while the run is paused, and it was then dismissed before the host that it had copied from was killed. |
| **The same, but a standby that stays counts only as a successor** | Chosen. The deadline also moves nearer if the longest-lived copy dies. |

A run without a store saves, and is not held. Its gradient log and its checkpoints are on the same disks, so a hold would gain little.

## Late work gets a second host

We first failed a save whose shard was late, and began again without that host. That cancels a save that is only large, and an allowance for the size made the wait longer than the notice
in two of a hundred simulated pre-emptions. Now a second host writes the same chunk, and whichever is first counts. The same goes for requests to the store.
A second upload slows a store that is only narrow, so one at a time is tried until half of the shards are in. If it overtakes the first, that machine's other uploads follow at once.

## Pins

If the time allows one upload and the disks then go, either the pin or the last step is lost. [The pin used to win](bugs/9c8-saves-1-a-preemption-drops-the-upload-of-a-pin.md).
Now it goes first only if a measured or configured rate shows that both fit. Otherwise the last step does, since its loss makes the whole cluster wait and train again. The pin follows if the job lives long enough,
and a launcher exits 0 only if the store has both. A stop without a deadline keeps the old order.

That rule alone stored nothing when an upload took 42 s and the signals came 24 s into a pin's: it gave up the pin for a last step that could not fit either.
So a pin's upload also goes on if it is expected to end before the kill, and the last step's is not.

## A stop that fails confirms nothing

If the store was down during a pre-emption, every launcher exited 1, but the log took the step for confirmed because two disks had it. A next job on other machines then waited without limit for an operator.
In a run with a store, a stop now confirms its step only if the store has it, which is also what the exit status goes by. The next job rolled back by itself and trained after 139 s.

## The time of a signal comes from its host

One of 1,000 simulated pre-emptions, whose signals were spread over a minute, lost its last step. We first blamed the scheduler, which kept moving signalled workers between ranks.
The cause was that the leader took the time of a signal from the start of the host's session. A move gives a host another relay and so a new session. The host then seemed to stay for three heartbeats, was chosen
as a replacement, and put its own kill 30 s into the future. The run was held after the last copy of a rank had died. An election had the same effect. Each hello now says how long ago the signal came.

## What stays

- Second tries are made only in a stop. While the run trained, a hung mount still delayed a checkpoint's arrival in the store to 137 s.
- Giving up still goes by `final_save_s`. The real grace period may be longer than `notice_s`, and to give up early gains nothing.
- In 1 of 800 simulated pre-emptions the groups left in turn, and the last worker's mount hung. The simulator's check leaves that case out. [A full or hung disk](bugs/the-last-save-needs-a-disk.md) no longer stops the save.
