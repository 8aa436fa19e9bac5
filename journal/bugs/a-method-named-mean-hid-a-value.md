# A method named `mean` hid a value, and one named `step` showed too much

Ids: ports-e2, ports-e3, batch-f2.

**How it showed.**

- ports-e2: [a port of guided-diffusion](../the-ports-again.md) was refused for its counter `self.step`, which goes only into logs.
- ports-e3: while mending that, we found that a loss could be multiplied by `baseline.mean()`, a method of the script's own, and that a change of the baseline was then not refused. A new host would have had another.

**Cause.** The source is read by names. A call of `self.run.step()` or `scheduler.step()` counted as a read of every attribute named `step`.
A call of `mean`, `sum`, `max`, `min`, `std`, `count` or `values` counted as no read at all, for the sake of meters with such attributes. That lost the result of a script's own method too.

**Fix.** One rule holds for these names and for `step`. Such a call reads only its object, unless that is `self`. If training reads an object to which the script has given such a method, it also reads what that method returns.

**Tests.** `test_a_count_named_step_that_goes_only_into_logs_is_not_refused` and `test_a_value_that_a_method_with_a_tensors_name_returns_is_refused` fail without the fix.
Their controls are `test_a_count_named_step_that_training_reads_is_refused` and `test_a_meter_with_such_a_method_may_go_into_logs`.

**Cost.** None that we know of. A counter named `step` is still refused if training also uses an object of the script's own that has a method `step`.

**Attack.** Its author reached the method through `self`, a list, an argument, a decorator and an object that the pass builds. Each is refused, and is a case of the test.
The first form of the fix lost a count by which `self.step()` decides about `run.stop()`, if the object has no name. `test_a_count_by_which_such_a_method_stops_the_run_is_refused` shows that.

A second reader ran five ways in which training or a stop reads a counter named `step`, and each was refused. So were 15 of 16 further ways to such a method, among them a subclass, `super()`, class and static methods, a module, a lambda, a partial, a generator and a function's result.
An object behind a proxy with `__getattr__` was missed (batch-f2). The search now follows the script's own objects that such a proxy holds. `test_a_value_behind_a_proxy_is_refused` fails without that.
