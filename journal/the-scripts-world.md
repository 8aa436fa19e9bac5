# A script that believes in DDP's world

*2027-01-01*

**The problem.** A review of e478ea6 ported about twenty outside scripts. Every correct port survived its faults,
but the obvious port often trained something else and ended with status 0. Each group is a torch.distributed world
of its own, and ten of twelve real loops compute something from that world.

| The script | Under DDP | At e478ea6 | Now |
|---|---|---|---|
| Rate and epochs from the world size, 3 groups | 4.7e-5, 2 epochs | 1.6e-5, 6 epochs | Its sampler is refused. With `data_parallel_size()`, DDP's weights. |
| Lightning, with a loader that does not shuffle | Accuracy 0.81 | 0.39 | Shuffled |
| A loader that refills one buffer | Micro-batches 0, 2, 4, 6 | 6, 6, 6, 6 | 0, 2, 4, 6 |
| Data chosen by `RANK` | | The same in all groups | Refused |
| `accelerator.accumulate` | | Three of four gradients lost | Refused |
| An `all_reduce` of the token count | A weight of -1 | -5 | Refused |
| Context parallelism over all of FSDP2's ranks | | A batch for each rank | Refused. Once declared, one process's weights. |

## The world size

Two designs were weighed, and only the second was built.

- **Make `WORLD_SIZE` and `dist.get_world_size()` cover all groups.** Arithmetic would then be right with no edit. But
  a host has no group until it joins, and may change it, so there is no rank to go with that size. Every collective would need
  an answer from groups that may be absent, and every device mesh would have the wrong size.
- **A function that gives the true size.** The script needs it before its host has joined, so it comes from the launcher. Each
  answer is remembered, and compared with the run's shape and the script's data-parallel ranks before the first step.

Arithmetic itself cannot be seen. A `DistributedSampler` for one replica is evidence of it, but a port that keeps that
sampler and passes its own `steps` is correct. So it is refused only if the run is a whole number of epochs, and
otherwise draws a warning. The same rule for a loader without that sampler would refuse any run whose steps happen to be
a multiple of its length. There the first line, with the global batch and the epochs, has to do.

## The same data in all groups

The review proposed that the leader compare the groups' gradient norms during the first steps. That would end a run that
has committed on the strength of a guess, and any dropout would hide the mistake. So the warm-up asks the batch function for
the batches of two groups and two steps. Only if those are all alike does it run the body as another group.
Data that never changes, as in a benchmark, is accepted. Data that the body chooses by its rank still hides behind dropout,
because the second pass must have the other group's seed: a body that draws from the global generator is correct.

## Collectives

To refuse every collective in a world of one would refuse most correct ports, which reduce their loss for a log. To follow
the result through the computation needs a dispatch mode, which gets in the way of `torch.compile`. To poison it with NaN
does not work for counts, and makes scripts exit. So one warm-up pass gets *scaled* results, and its gradient and its buffers
are compared with a plain pass's.

The wrong guess was that any script would bear such a pass. Our own test script asserts what its collectives return, and
crashed. `run.train` now takes an exception in that pass for a void test, and warns. A `for` loop cannot, and is told which check to skip.

In a sharded group most collectives rightly feed the gradient. Only those over the data-parallel ranks are scaled, and of
them only sums of a few numbers, or calls made while FSDP2 is idle. A single number is left alone if the loop passes
`divide_by`, because the Hugging Face integration multiplies by the group's count on purpose.

Context parallelism over all of FSDP2's ranks had been given up on, because FSDP2 uses the same process group. But in a
forward pass FSDP2 only gathers, and in place. Anything else there is the model's. That reads one more private attribute, FSDP2's
`_training_state`; forward hooks would have done too, but would be compiled into the model.

## What writing the guide found

A rate that a script sets by hand belongs in an optimizer's hook, and the natural way to get the step there was wrong:
`run.current_step` was stale on a host that applied a step without computing it. It now follows the update.

`resume_from_checkpoint` was to be ignored with a warning. But a user who comes from DDP with a checkpoint in the output folder would
then train from the beginning. It is ignored only if Spareline has trained in that folder.

With three ranks, transformers' DDP gives a router's auxiliary loss three times the weight that one process does. Spareline
keeps the single process's weight, and the guide says so. With the coefficient tripled, the router moved by 0.00932 against DDP's 0.00930.
