# What follows a step is owed until its owner has finished

Ids: samples-e2, saves-f8, saves-f1.

## The problem

A script evaluated every fourth step, as the guide says, and its main process was killed in step 8. The run ended with status 0, and step 8 was never evaluated.
Plain PyTorch repeats that evaluation after its restart. Here step 9 committed without the main group and replaced the weights.

[The first fix](bugs/an-evaluation-dies-with-its-process.md) called `run.on_takeover` between the commit of step 9 and its update. Plain loops had to ask for it, and a second loss lost the step,
because the other groups had applied step 9 by then. It also came after the pass of step 9. So the trainers had to undo the start of an epoch, and
[hooks found their lists empty](bugs/a-repeat-finds-an-epochs-lists-empty.md).

## The rule

Each commit names the step's *owner*, its main group. **The next step does not commit until an owner has finished.** Without a fault that is true by itself, since the owner computes its next gradient only afterwards.
If the owner is lost first, an entry hands the step to the next main group, which does the work before it votes. Every group still has the weights, so a second loss and a restore are no special cases.

- A host's heartbeats name the last step that its script has finished. After `run.evaluating()` it says so at once. So an owner that dies in its next pass costs no repeat.
- The leader waits until the new owner has its gradient, or holds its pass back. Otherwise one rank could begin the pass and another the repeat, and their collectives would not match.
- A trainer's other groups hold back their hooks for the end of an epoch, and their next pass, until the log says that the owner has finished. That closes saves-f8.
- The `Commit`'s figures are a note in the first shard, outside the digest. A host that has loaded the step returns the real loss and statistics, and older checkpoints open as before.

| Case | Entries | Passes |
|---|--:|--:|
| A step without a fault | 0 | 0 |
| A trainer's end of an epoch, with several groups | 1 | 0 |
| The main group is lost after it has finished | 1 | 0 |
| It is lost before, with a trainer or `on_takeover` | 1 | 1, and none at an epoch's end |
| The same in a plain loop | 1 | 2 |

## What we tried or rejected

- **Guessing from the rosters** whether the work was finished needs no change of the protocol. A prototype logged two steps twice after one kill, and had no loss to return after a restore.
- **Returning the earlier `Commit` from the waiting `run.step`** saves a pass. But a body that has read `run.current_step` before that call would save step 8's weights as step 9's.
  So the repeat has a pass of its own, in which the step is 8 throughout.
- **A barrier after every step with an evaluation or a save** was the proposal for saves-f8. Only the end of an epoch needs one, and only trainers know where that is.
  A barrier before the pass alone is also too late: the other groups have emptied their lists by then. So the hooks wait too.
- **Always handing over** would run an undeclared slow save twice in every step that has one, in two processes at a time and without any fault. So a lone rank that is only late in undeclared code keeps its step.
  A sharded group does not, because its eviction aborts its collectives.
- **Handing over every silent block** was our first rule. Two tests of hangs then failed: their evaluation is silent in any process, so the repeat held the last of two groups for 60 s and paused the run.
  A late owner now keeps its step unless the quorum can spare the next one too. A script with `on_takeover` gets it in any case, as before.
- **Handing over without end** would let work that crashes its process take every group. Three owners are the limit. A silent block is handed over once, and its repeat gets a pass and a quarter of `late_max_s`, so that two hangs stay under 30 s with short steps.
  We had forgotten the pass, for which one seed with steps of 10 s blamed a healthy group.
- **A drain of the main group** at first cost a repeat and a round, which 1 of 600 seeds showed. A commit that takes a group away now makes another the main one.
- **Calling `on_step` again as it is** would advance an average twice. It is repeated only if it has asked who is the main one in that step, which every host learns from its own call.
  The state is copied to the disk first, and put back at that question and at the end.

We expected to stop forgiving hooks that raise. But a process that has only loaded the step still lacks their lists, so that stays for such a process alone.

## Why not exactly once

Suppose that the owner has begun to write a file, and falls silent. If it is dead, another process must write that file, or the work is lost. If it is paused, it will go on writing when it wakes.
The others see the same in both cases, so they must act alike: to wait breaks promise 3, and to repeat gives two writers. No check in the owner helps, since the pause may come between the check and the write.
Only the storage could refuse the old writer, and Spareline does not know where a hook writes. So the contract is "at least once, and perhaps in two processes at a time". The trainers' own saves are fenced by a rename.

## What a review found

- A repeat of `on_step` advanced an attribute of the model twice, such as a temperature, and the run then halted for a change that the loop had not made. The state learns of attributes only in an update, so the repeat now puts them back itself.
- In the last step, a repeat stepped a `OneCycleLR` past its end, and the finished job failed. An exception that comes while the repeat's changes stand is now logged, and the body still gets the step. What `on_step` would have done after that line is lost.
- A state that was sent in one piece lacked its step's figures, so its host would have returned a loss of NaN and left `on_step` out.
- By reading: an `on_step` that keeps `run.is_main` in a variable, advances an average, and then saves outside `run.evaluating()`, saves an average that has advanced twice. Only the state before the update would mend that, and no host keeps it. The guide says where to read it.

These held: buffers, frozen weights, rates, modes and an `AveragedModel` through a repeat of `on_step`, and a body with batch normalization, dropout and a scheduler.
So did real kills in a `for` loop whose quorum needs every group, sharded too, and a blackout, an operator's stop or `run.stop()` in the evaluation. A body's own count of commits is one higher for each repeat, as it already was after a replay.
Both trainers had the plain ones' weights and checkpoints after one to four such steps. Hugging Face's line with the training loss is not made up for, as its guide says.

## Tests

`testing/sim/tests/owed.rs` stages each case, and a third of the seeds have such a script, under a rule of the checker's own. `python/tests/test_follow_up.py` kills real processes in the body, in `on_step`,
in a sharded group, in the repeat, before a restore and in the last step.

## A second look

- **A host that was moved to another group before it heard of its commit** still acted as the main one, beside the wrong ranks, and the step counted as finished. It is now an ordinary participant, so the step is handed over.
- **A hung owner kept its slot for `user_code_s`** although another group had done its work. A spare now takes over. A rank of a sharded model can still keep its slot, if the repeat ends before the leader has moved it (seed 407205).
- **A main group that dies within a heartbeat of its commit** has not said that it has finished, even if there was nothing to do. That costs two passes, and so over 30 s with passes of 15 s. Left as it is.

**Work that is left to a late owner cannot be owed again when that owner is given up.** Take two runs, in one of which the owner wakes after a minute. Up to then they look alike, so both must commit within 30 s, which replaces the weights in every other group.
The only copy is then in the hung process. What remains is to repeat the work in both runs, which `run.on_takeover` asks for.
