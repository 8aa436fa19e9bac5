# Clipping that begins at a later step commits that step

Ids: promise-e2.

**How it showed.** In seed 4003 of the promise check's family `mistakes`, the loop called `clip_grad_norm_` from step 24 on. The run halted with the right message, but step 24 had committed
with each group's gradient clipped by itself. A resume with the corrected script replayed that step from its stored sum, so the final weights were not those of plain PyTorch. If the step is the last, nothing is refused and the job exits 0.

**Cause.** A new kind of edit was tested before the next pass, because the test runs the loop's body several times, and a linear edit is allowed. By then the gradient had been handed in.

**Fix.** `run.step` looks for a new edit once it has waited for the device anyway. If there is one, it drops the gradient and returns `None` without an answer to the host. The test runs, and then the pass once more, within the same task, so the leader sees only a slow pass in the script's own code.
Buckets that have left already count as stale, and are sent again. The ranks of a sharded model learn of a possible edit through one more number in the sum that they make in every step.
An edit counts as tested only when its test has ended. The pauses between tests begin after the eighth, and do not hold in the last step. A write after the last backward pass is now a kind of its own, because clipping looked like one more accumulation.

**Tests.** `test_an_edit_that_begins_at_a_later_step_is_refused_before_that_step_commits`, `test_clipping_that_begins_in_the_last_step_halts_the_run` for a plain and a sharded model, and the script `ClippingThatLooksLikeOneMoreBackwardPass` fail without the fix.
`test_scaling_that_begins_later_on_one_rank_costs_no_group` and `NormThatIsLoggedFromALaterStep` show that correct scripts go on.

**Cost.** A usual step has no further collective. A sharded model's has a few more tiny kernels, and reads one more number from the device. Each new kind of harmless edit costs one more pass than before, in each process.
A sharded model whose loop scales its gradients makes one more small collective in each step.

**Attack.** Its author ran an edit on one rank alone, and clipping that hides behind a varying number of backward passes, which are among the tests. Late scaling of a model with several buckets gave the right weights under Hugging Face and Lightning, and the seeds 4003 and 4004 held with their late mistakes.

A second reader ran two groups with several buckets and momentum, whose loop scales its gradient by a new factor in each step from the fifth to the last, on all groups, on one, or on one rank of FSDP2. In 15 runs the weights and buffers were those of plain PyTorch, bit for bit.
Among them were a batch norm and dropout, accumulation, a stream, a body that writes into its batch, a `for` loop, and `run.stop()` after the dropped pass. A process was killed in the test, in the repeated pass, and while it waited for another group's test. One host replayed both groups' batches without stored sums, and kept the first through the test of the second.
Three of the runs were on the fake GPU, without dropout. With passes of 1.5 s and `late_max_s = 3`, no group was evicted for its extra passes. A counter in `state` that `on_step` advances stayed right. `is_main` keeps its value through the dropped pass, as through a check, so a loop must test the `Commit` too, as the documents show. No real GPU and no pipeline was tried.
The reader found two older bugs, [promise-e7](a-body-writes-into-the-dataset.md), which the repeated pass reaches in more steps, and [promise-e8](clipping-that-skips-the-warm-up.md). [promise-e4](late-clipping-through-data-commits-steps.md) was left too. Their fixes have replaced the pauses and the kinds of edit that are described here.
