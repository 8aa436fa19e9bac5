# Late clipping of one gradient through `.data` commits steps

Ids: promise-e4. *The tests below have since been replaced by [a declared block](../declared-gradient-edits.md), which closes what they left open.*

**How it showed.** It is what the fix of [promise-e2](late-clipping-commits-a-step.md) left. A loop that began to clamp `grad.data` of one parameter trained on until that parameter's turn came.
A process whose loop had shown more than eight new kinds of edit also let steps pass between two tests.

**Cause.** Autograd does not count writes through `.data` or numpy, so they show only in the values. Each step compared only a part of one gradient before and after the loop's code.

**Fix.** Each pass compares every gradient's norm at `run.step` with the one that autograd left. An edit's kind is its parameter, its writes since then and its factor. Every new kind is tested before it is handed in, so the turns, the pauses and the exception for the last step are gone.
A varying number of backward passes is no edit any more. Factors are told apart to 0.5% in a process's first eight tests, and then to half an octave, which bounds the number of tests.

**What is left.** A loop may halve a gradient in one step, and clip it to half its size in the next. Both passes have the same gradients before and after, so nothing in them shows whether the factor depends on the gradient. Only another pass can.
To run that in every step would make each correct loop that scales its gradient at least twice as slow. To refuse every factor that varies would refuse a division by the number of tokens. A change that is lost in the rounding of a float32 norm is not seen either.

**Tests.** Three cases of `test_clipping_is_refused_before_it_commits` write through `.data` or numpy. They, the forerunner of `test_clipping_after_many_declared_edits_is_refused_at_once` and `test_a_varying_number_of_backward_passes_is_no_edit` fail without the fix.
The forerunner of `test_clipping_is_refused_before_it_commits` was expected to fail.

**Cost.** Every script reads its gradient once more in each backward pass, and once at `run.step`, with one kernel for each tensor. On one core, a step with one backward pass took 12 ms more with 1,134 small tensors, and 6 ms more with a gradient of 64 MiB. It is not measured on a GPU.
The norms come to the host in one copy, after the wait that each step has anyway. `skip_checks("gradient-edits")` saves all of that.
A loop that masks other parameters in each step is tested until each has had its turn. Loops whose factor varies ran 75 to 136 passes for their first 30 steps, where a loop without edits ran 50.

**Attack.** A second reader found that the number of tests grew with the number of parameters, which is [clip-f4](edits-are-tested-in-step-after-step.md). Sparse, empty, float16 and bfloat16 gradients, a weight that is used in several reentrant checkpoints, and compiled autograd ran without a refusal.
Float64 and complex parameters are refused before any norm is taken. By reading, FSDP2 takes the first norm on the stream of its reduce-scatter, before the event that the backward pass waits for, and both norms come from one kernel on the same memory. No real GPU was used.
