# A repeated hook lacks the step's metrics

Id: 79c-hooks-21. Found by the independent test of the trainers' hooks.

**How it showed.** Under Lightning with FSDP2, a callback printed `trainer.callback_metrics["train_loss"]`. After one kill the next main group raised `KeyError`, and the job ended with status 1.

**Cause.** The fix of 9c8-K7 calls `on_train_batch_end` again. A group that has not computed the step has none of its metrics, and a sharded one cannot go on after an exception.

**Fix.** Such a group leaves out a hook that names the trainer's metrics, like one that uses the batch.

**Rejected.** Ignoring the exception. The other ranks may be in a collective of that hook.

**Left.** A hook that fails there for another reason still ends its process.

**Test.** `test_a_sharded_group_without_the_pass_repeats_no_hook_that_reads_metrics`.

**Cost.** What such a hook would have written in that one step is lost, as before the fix of 9c8-K7.
