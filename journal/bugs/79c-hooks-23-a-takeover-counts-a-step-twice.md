# A takeover counts a step twice

Id: 79c-hooks-23. Found by the independent test of the trainers' hooks.

**How it showed.** After one kill in 20 steps, a callback's dict, tensor, deque and meter had counted 21.

**Cause.** Before it calls a step's hooks again, the new main process set back only assignments to attributes and the lengths of lists.

**Fix.** It also sets back dicts, sets, lists, deques, small tensors and arrays, and the objects of the script's own classes.

**Left.** The repeat still counts twice in a global variable, in a library's object such as a torchmetrics metric, in an item of a list, and beyond 128 containers or 1,024 items.

**Test.** `test_a_repeated_step_counts_once_in_what_is_changed_in_place`.

**Cost.** Each step makes two shallow copies of those containers, if the script has such a hook.
