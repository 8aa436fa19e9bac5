# Of two Megatron passes in a step, only the last is trained on

Ids: 9c8-titan-4. Found by the independent test of the Megatron connector.

**How it showed.** A step that called `run.forward_backward` twice had the gradient norm 1.118, where plain Megatron has 1.659.

**Cause.** Each call zeroed the gradients, seeded the generators, and replaced the counts of tokens and the experts' loads.

**Fix.** A later call keeps a copy of the rank's reduced gradients, and adds it after its own reduction. The counts add up, and only the first call seeds. Each try of a step begins anew, also after an exception. Buckets no longer leave early in such a script, since they would be sent again.

**Tests.** `test_megatron.py`: the `--split` cases, and `test_the_passes_of_a_step_add_up_but_not_those_of_an_earlier_try`.

**Cost.** Memory for that copy, only in a step with several calls.

**Rejected.** Leaving the gradients in Megatron's buffers. A tied embedding's, and all of them with a loss per token, would be summed over the ranks again.
