# A harmless edit is tested in step after step

Ids: clip-f4.

**How it showed.** A loop added up the results of `torch.autograd.grad` for three parts of its batch. With only 24 parameters, 28 of its first 80 steps had a test, for which all groups wait.

**Cause.** Since [promise-e4](late-clipping-through-data-commits-steps.md), each factor of each parameter needs a test. Such a loop has another factor for each parameter in each step, so the number of tests grew with the model.

**Fix.** After a process's sixteenth test, a factor that any gradient has had with as many writes is no news. A gradient that is changed for the first time, or with another number of writes, is still tested.

**Tests.** The forerunner of `test_factors_that_vary_by_parameter_cost_no_pass` fails without the fix.

**Cost.** In such a loop, late clipping can look like the scaling of another gradient. That widens promise-e4, which is open.

**Attack.** The forerunner of `test_clipping_after_many_declared_edits_is_refused_at_once` still passes. A second reader looked only for correct loops that the fix harms, and found none.
They ran a sum of `torch.autograd.grad` and a division by a varying count for 28 steps in one process, and got the weights of plain PyTorch. They did not count the tests, or try to get clipping past them.
