# Three values that no host sees change

Ids: scripts-a1, scripts-a2, scripts-a3.

**How it showed.** Each of these scripts finished on three hosts in turn, with other weights than plain PyTorch's.

- scripts-a1: an object outside the state counts evaluations, and the loop calls `run.stop()` when it says so. A new host counts from zero, so the run ends later.
- scripts-a2: from some step on, a helper takes items from `itertools.cycle`. A new host takes the first again.
- scripts-a3: a helper appends a statistic of its first batch to a list, and divides by it. That batch is the warm-up's.

**Cause.** The code after `run.step` was not followed into objects, a library's iterator does not show its place, and the values were first read after a process's first pass.
Only the usual form of each was read from the source.

**Fix.** One rule replaces each of those forms, and all three refuse before step 1.

- The analysis that follows values into a gradient now also follows them into `run.stop()`, through the whole of the loop's body, its helpers and `on_step` (`stops.py`).
  A value outside the state is refused if that code changes it, and a later step's decision reads it.
- An iterator that outlives a pass, and that training may read, is refused unless it shows its place. Those of lists and ranges and `itertools.count` do, and are watched as before.
  A generator does not, because `yield from` changes nothing that can be read.
- The script's values are read before the first pass too. One that this pass has changed is refused if the source leads the values of a batch to it, by any assignment, argument or result (`first_batch.py`).

**Tests.** In `test_real_loops.py`, the cases from "a second source that a helper begins to read" to "a tensor that is filled from the first batch", and from
"an object that decides about the stop" to "a stop at half of the first loss". Those from "a stop by a meter that each evaluation resets" on must not be refused.

**Cost.** The source is searched three times at the start, and not once. An iterator or a patience that exists, but that an option keeps from being used, is refused until `host_local` names it.
So is a generator from which only the first pass takes an item.

Three tests of other refusals had scripts that the rule on iterators now refuses first. Two now use an `array.array`, and one a list, so that they still reach their own checks.
A second reader found `IteratorOfItsOwn` and `ParametersAddedLater` as strict as before: the first is still refused, and its old assertion lives on in those two, and the second has its old assertion.
`QueueOfItsOwn` went from a queue to that array once queues were watched. Another reader found its factors and its expected refusal unchanged, and the queue among the cases of `test_real_loops.py`.
The names that `test_torch_compat.py` newly leaves out are Python's own, and none is PyTorch's.

**Attack.** 75 new scripts ran on three hosts in turn. 21 of them finished with other weights, and 12 others were refused. These are now refused, and are cases in `test_real_loops.py`:

- A stop through another name for the run, through a callback or through an exception, and by an object in a list of callbacks.
- A stop by `next` of a count, by a heap, by a class's attribute, by a list that a helper is given, and by a library's object that the loop steps or updates and never resets.
- A row of a module's first input, a cached property, a value that `torch.full` spreads, a hook on a parameter's gradient, and random numbers that the first pass keeps.

Four more finished with other weights: a helper that begins late to read a file, a `BytesIO` or a queue, and `functools.cache` on a value of the first batch. The check of new processes did not catch the first three:
every pass reads on, so each host differs from itself, and the run took that for noise and ended with status 0. Now the place in a file that the pass reads and never seeks in is watched, and so is the length of a queue that it may take from.
A cached function without arguments is refused if the first pass fills it with a batch's values. These are cases in `test_real_loops.py`.
Any other object of a library shows only in the gradients, which [the leader compares](hidden-state-is-taken-for-noise.md).

These correct scripts are accepted again: `if is_done: run.stop()` and a stop by the latest evaluation, an evaluation that reads an iterator before the pass, and a table in the first batch's shape.
These need `host_local`: a stop by a meter that is reset after it is read, by a sum of times, or by a copy of the step in an attribute; a spent iterator that the loop still reads;
a buffer that begins as a copy of the first batch; and an activation that a hook stores by `update`.

`make test-struck-loops` takes twenty more through a real kill and a real blackout. Thirteen give plain PyTorch's weights bit for bit. Seven are refused before step 1, and give them with the remedy.

A third reader ran 32 sound loops with files, queues and cached functions. Three were refused for a cached value that only a log reads, or for an open archive that `ZipFile` seeks in. Those now pass, and are cases in `test_real_loops.py`.
Two are still refused, and need `host_local`: a queue of buffers that grows in the first pass, which looks like a queue of earlier batches, and a cached function of the batch that each pass clears.
In one, a cached function drew random numbers in the first pass only, so its weights were not plain PyTorch's. Five more ways to cache a value of the first batch were refused.
