# A write after the step reaches a named sample

**Found by** the last independent test of the operator's tools.

**How it showed.** A variable of the script named the last sample, which had only plain values. The step function doubled a value of its batch after `run.step()`. That added up from epoch to epoch, for this sample alone.

**Cause.** Such an object [keeps its identity](9c8-kept-3-a-write-to-a-named-sample-reaches-the-dataset.md), and its attributes are put back only at `run.step`.

**Fix.** None. A write through the batch and one through the name reach the same object, so putting it back later would also undo a script's own bookkeeping after the step. A copy would bring back [the loss of its identity](9c8-K32-a-batch-loses-an-objects-identity.md).

**Test.** `operator_29` is expected to fail.

**Cost and limits.** Delete the variable before the loop.
