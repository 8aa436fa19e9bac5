# A sum that loses one of its two copies stays like that

Ids: 9c8-core-7. Found by the independent test of the core.

**How it showed.** The spare that kept a lone group's second copies came back with an empty disk. The status still called every step durable. Then the worker's machine was lost, and the run went from step 180 back to 13.

**Cause.** The leader saved only when no live host at all had some stripe.

**Fix.** It now saves as soon as a sum no longer meets [the rule for durable steps](9c8-core-3-durable-steps-are-lost-with-one-domain.md), and the status calls it durable again once that checkpoint is complete.
A save needs no new transfer between hosts, and covers any number of steps. Sums that never had all their copies get a save once a later sum has, and at most every 20 steps. Otherwise a narrow link would cause one save after the other.
With `checkpoint_every_steps = 0` there is no such save, and only `durable_step` shows the loss.

**Test.** `a_sum_that_loses_a_copy_is_not_durable_until_a_save_covers_it`.

**Cost.** Most failures of a host that stores sums now cause one further save in the background. The planner does not count those.
