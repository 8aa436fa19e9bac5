# A trainer's records keep lost steps

Ids: none. It is a neighbour of [DATA-9](a-trainers-records-ignore-a-rewind.md).

**How it showed.** When the same steps of the log got other weights, as after `accept-loss` or `accept_divergence`, both trainers neither evaluated nor saved them. The best model was one of the lost steps.

**Cause.** The records knew a step only by its numbers, and took it for one that is being replayed.

**Fix.** The records of each step that has evaluated or saved have the digest of its state. A main process that reaches such a step with another digest sets it and all later steps aside, as after a rewind.

**Tests.** `test_steps_that_were_lost_or_have_diverged_no_longer_count` and the test after it. They put the stub's run back, and do not give the two commands.

**Cost.** Rank 0 reads two headers in each replayed step. Lines that were logged between the divergence and that step stay in the history.
A process that sleeps through the loss and wakes in such a step would set the true checkpoints aside.

**Attack.** A second reader ended the run before the first lost step that had evaluated, and both trainers gave a lost model as the best. The process that goes on after the loop now sets aside the steps beyond the end,
if the records had them when it started or it has seen them commit. So a process that wakes after its run was extended leaves them alone (`test_lost_steps_no_longer_count_if_the_run_ends_before_them`). Nobody else has attacked that change.
