# Test a change before the next step, in any loop

*2027-01-01*

**The problem.** Three ways to lose state in a fault were still silent. Variables were watched only under `run.train`, and not in
a `for` loop or a trainer. A list or a tensor that was changed in place was not watched at all. And attributes and target networks were
read in every 32nd step, so a blackout could come first.

## When to look

| Option | Verdict |
|---|---|
| At each step whose state is saved or handed to another host | That is every step: a restore replays the stored sums up to the last commit. |
| Save the changed values, so that the script becomes correct | Groups can have different values, and a host that applies a step without computing it has none. Not built. |
| Mark the state as incomplete, and refuse the hosts that join later | The run would lose a group at each fault and then pause, which is a halt that comes hours late. Not built. |
| **Read the values before each step, and test a change against that step** | Chosen. |

The old test repeated the step that had just committed, so it had to wait for one more commit, and needed special cases for values that the
pass itself had set. Testing the coming step asks the real question, which is whether a new host would compute the same gradient now. Attributes and
variables became one mechanism. `if step == 3: dropout.p = 0.5` is refused after step 3, and a target network one step after its refresh.

Reading became cheap enough because an unchanged value runs no Python code: one `map` over the getters, and one over `is_not`.
With 951 modules and 1,140 parameters, all checks of the loop took 5.1 ms of the thread's time in the median step against 4.3 to 4.4 ms, and
5.9 to 6.1 ms against 5.4 to 7.0 ms in the mean, in two runs each on an overloaded machine. In `benchmarks/host_time.py`, with 1,134 tensors on the model of a GPU, the reading took 1.9 ms
of a median of 111 ms between two passes, in one run at five times as many busy threads as cores.

## What to watch

In a `for` loop the body's temporaries are in the same frame as its state. To test `loss` and `logits` would stall every run for two passes on
each new host. So the source decides: a variable is left out if the loop always assigns it before it reads it, or only adds to it, as to
a running loss. An ordinary loop then has nothing that changes.

[We had believed](ten-more-ports.md#limits-that-were-wrong-answers) that a frame's variables cannot be set from outside. They can, as a debugger sets them.
Before Python 3.13, `f_locals` is a copy that would keep the last pass's activations alive, so those are removed from it after each read.

## What a test cannot settle

A test shows that the gradient of *this* step does not depend on a value. A penalty that is applied in every 16th step passes it, and so does a
counter that matters from step 1,000 on. We considered setting a counter forward, but that would run the script's evaluations and exits. So a value that
passes is named in a warning, unless the pass sets it again. The same holds for the count of `enumerate`, and for a tensor that is too large to keep a copy of.
Until now the warnings of checks had not reached the terminal of `spareline run` at all.

The first version read bytecode, and warned of every timer and meter that a loop updates before `run.step`, as most real loops do. To tell those apart takes
statements and branches, which the syntax tree has and which do not change with Python's version. A value that flows only into other such values, into logs or
into code of the main group now draws no warning. That guess goes by names, so it only decides on the warning, and every change is still tested.

## Halting a run that has been training

Two of our rules conflict here. A comparison of gradients must not end a run, and a script must not train something else after a fault. **We chose safety**, where the
evidence is complete: the host has seen the change, six passes agree, and a second group has found it too. The halt loses nothing. The second group
is new, and uses the store in which hosts already compare stray writes. A change that only the main group makes is therefore a warning now, and was a halt before.

## What one host cannot see: `LOCAL_RANK`

The source is read for uses of `LOCAL_RANK` as a rank, which misses `own_part(samples, number)`. But all hosts of a lane run the same warm-up batch on the
same weights, so we [built the comparison after all](ten-more-ports.md#limits-that-were-wrong-answers). Each host leaves 1,024 sums of its gradient in its own store, and
reads two others' in its first exchange. As a fact of the run, a checksum would have needed exact kernels, and would have refused a resume after any edit of the code.

It cannot replace the reading of the source. On machines that are all alike, `LOCAL_RANK % 2` agrees in every lane until a spare comes, and a spare of a sharded model
never runs a pass on the initial weights.
