# A sum by hand that is divided by all ranks is missed in a real model

Ids: 9c8-loop-8. Found by the independent test of the fix for 9c8-step-6.

**How it showed.** A group without FSDP2 added up its gradients and divided them by `data_parallel_size()`. Two such groups trained on half the gradient, and exited 0.

**Cause.** Without FSDP2, the check `collectives` looked only at all-reduces of up to 16 elements, since larger ones may belong to the model's sharding. Its test's model was that small.

**Fix.** It looks at every all-reduce of a gradient over the data-parallel ranks.

**Test.** `test_a_sum_over_one_group_that_is_divided_by_all_ranks_is_refused[wide]`.

**Cost.** None.
