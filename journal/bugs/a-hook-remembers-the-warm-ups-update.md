# A hook remembers the warm-up's update

Ids: ports-e1, batch-f1.

**How it showed.** [A port of I-JEPA](../the-ports-again.md) stepped its schedulers, which count for themselves, in an optimizer's pre-hook. Step 1 committed with the rate of step 2, and only then did the run halt.
Two smaller scripts were never refused. A hook that lowers the rate once, behind a flag, did not lower it at all. One that keeps the first gradient's norm kept that of the warm-up batch.

**Cause.** The first warm-up pass tries an update, with the hooks, and undoes it in the state. What that update had changed outside the state was taken for set-up, like all else that the first pass changes.

**Fix.** The script's values are also read before and after that update. One that it has changed, that has not gone back and that training may read is refused before step 1, with a message of its own.

**Tests.** `test_what_a_hook_keeps_from_the_warmups_update_is_undone_or_refused` fails without the fix for all three hooks. With the value in `state` it gives plain PyTorch's weights.

**Cost.** A cache that a hook fills at its first call cannot be told from that flag, so it now needs `host_local`. `test_a_cache_that_a_hook_fills_may_be_named` shows that. The values are read twice more in a process's life.

**Attack.** By its author: the port is now refused before step 1, and has plain PyTorch's weights through all faults once its schedulers are in `state`.
By reading: a value that only the update makes reachable, such as an attribute of an object that the hook creates, is seen through the variable that holds the object.

A second reader ran 23 hooks against plain PyTorch. They kept a flag, a count or the first norm in iterators, generators, collections, tensors, arrays, default arguments, random generators, and new attributes of a function, a module, a parameter and the optimizer. All but one were refused before step 1 or gave plain PyTorch's weights.
That one kept the first gradient's norm in a `functools.cache`, and ended with other weights (batch-f1). Such a function is now refused if the warm-up's update fills its cache and training reads its result, so a harmless one needs `host_local`.
`test_a_cached_function_that_a_hook_calls_is_refused_unless_named` fails without that. A third reader only read that change, and found nothing.
