# Deputies wait in `on_step`

**Problem.** When the main group died in `on_step`, the next one called that hook a second time. The hook changes the state, so the first call had to be undone, and only guesses could do that.
They covered numbers, some lists and some tensors. A script that exported an average, gradient norms, a sum and a nested list got four wrong values, and its job exited 0. One whose milestones came from an iterator lost its export.
Calling user code again and undoing it had caused more bugs than any other mechanism.

**Decision.** No process calls the hook twice. Two other groups stop inside their own call, at its first `run.is_main`, until the answer is certain. All five exports above are now right.

## Who ends the wait

| Option | Outcome |
|---|---|
| An entry in the log for each step | Not built. It would add a round of consensus, with its fsync, to every step of a hook that only logs. |
| The leader passes the news on | Not built. A group of 512 would send it 512 messages in each step, and get 1,024 sent. |
| **Each rank of the main group tells its lane's two deputies** | Chosen. The log answers only if that message is lost, the main group is lost, or the run is paused. |

The limit for a hook that only logs was 2 ms a step. `benchmarks/logging_hook.py` takes turns between such a hook and an idle one within one run.
With three groups on four cores of a crowded machine, and a development build, the median step grew by 0.75, 0.56 and 0.61 ms in three runs, and the mean by 0.92, 0.31 and 0.46 ms.

## What the first sketch lacked

- **A run that needs every group pauses when the main one dies.** It resumes only after a spare has copied the state, and a deputy cannot give that from inside its update. So the log hands a hook over in a pause too.
- **The ranks of a deputy need not all ask.** Usually only rank 0 waits, while its mates stand in the next pass's first collective. So the handover aborts no round, and the code after `run.step` follows with a second entry, once the group is at rest. An unsharded deputy just keeps the step, which saves it a pass.
- **With `collective_update`, ranks must get the same answer.** The main group may die when only some of its messages have left. A rank therefore stops listening to them once it knows of the loss, and says so. The leader hands over only when all ranks have, and one that has heard the message settles it for all.
- **The wait must not look like an evaluation.** The leader extends a step's time for as long as an evaluation gets on, so waiting deputies would have hidden a hung main group. They report an update that has just begun, and count as groups that have finished.
- **A run of one participant has no deputy among them.** An absent group that has kept up may be the next to train, so it is a deputy too.

## Work that follows the question

A hook may log first, and then do long work on all groups. With 6 s of that in every tenth step, the main group was evicted as late, since the waiting deputies counted as finished. So were the deputies, which began 6 s after the others.
Three groups left 14 batches unread in two such steps, where the version before had evicted nobody.

While only deputies are waiting, an update now gets `late_max_s`, and a deputy afterwards gets three times its wait. In a run of up to three groups, a main group that hangs in its update therefore costs 20 s, as it does in declared code.

## What cannot be made up for

A process that has loaded a step never called its hook. A checkpoint is normally complete only after the hook, so a restore replays the step and calls it for the first time.
A pre-emption is the exception: it releases the deputies and saves. If the kill then cuts the export short, the next job logs the step and fails at its end. We preferred that to losing every step since the last checkpoint.

## A late owner

Work after a step used to stay with a silent owner whenever `min_groups` needed the next group. With three groups and a quorum of two, a hang and a later death so lost an export.
It now stays only if the next group is the last that trains. If that one were silent in the same work, every copy of the state would be inside the script.

## False alarms

We had the simulator report each hook that the log called lost. In 2,500 seeds, all three had in fact been finished. One was a plain drain of the only group, whose old worker had lost its slot and so reported nothing.
Another was finished by a replay's main group, which was not the owner. A worker now reports the last hook that it has finished as the main one, whatever has become of its slot, and that clears the alarm.
In 6,000 seeds three alarms were left, each after the main group and both deputies had lost a worker or the leader. Two were true.

## Where we did not add the wait

Neither of these was built or measured.

- **After `run.step`.** It would save work that only a clock makes due. But a body often logs first and then evaluates on all groups, and each deputy would begin that evaluation only after the main group's.
- **In a trainer's `on_step_end` or `on_train_batch_end`.** Hugging Face and Lightning show the rank as a plain attribute, so there is no question to wait at, and a deputy would have to wait before the whole hook. A callback that samples images on every rank would take twice as long in every such step. Those hooks are therefore still called again, by `integrations/step_ends.py`.
