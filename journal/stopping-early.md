# Stopping early

2027-01-01

**The problem.** A host that left its loop by `break` ran the code after it on half-trained weights, with status 0,
while the run went on. If all hosts did, nothing was saved. Early stopping is ordinary PyTorch.

## How the request reaches the log

We built only the last of these.

| Option | Verdict |
|---|---|
| The host tells the leader at once, which ends the run | It stops at the right step, but other groups are in the middle of a pass. One rank may have begun it and another not, so their collectives are aborted, and that group cannot run the code after the loop. |
| The request goes with a vote, and that step is the last | Nothing is interrupted, but a request after step n gives the weights of step n + 1. A stream that has ended has no batch for that step. |
| **The request goes with a vote, and the leader logs a finish in place of that step** | The right step, and nothing is interrupted. It costs one pass. A new leader gets the votes again, so it needs no other memory. |

A request names the step in which it was made. The run's state has one number, up to which requests are outdated.
A finish sets it to that step, so a replay after a resume does not finish the run again. A restore sets it to the
step before the last committed one, so only the last replayed step can still ask.

## `break`

It could have meant `run.stop()`. But loops usually break on a counter of their own, which also counts warm-up
passes and redone steps, and begins at zero on a spare. That would stop at the wrong step in silence, so it is refused.

Refusing is awkward. Python closes the generator alike for a `break` and for an exception, and ignores what the
generator raises then. An exit handler would come after the script had saved its weights. So the generator sets a
trace function on the loop's frame, which raises at the next line unless an exception is under way. A script that
keeps its own reference to `iter(run.batches(...))` is not caught until it drops that.

`pytest python/tests/test_stop.py` covers both, and kills the leader just after one rank has asked.
