# A discarded pass kept its switches

Ids: scripts-5, scripts-a4.

**How it showed.** A sharded group's new rank ran its warm-up pass as step 1, so `if run.current_step == 1: dropout.eval()` fired again, and the next commit
spread that to all groups. A layer that was frozen after `backward()` made every check of that step differ.

**Cause.** A pass's changes to buffers were undone, but not its switches of `train()`, `eval()` and `requires_grad`.

**Fix.** Once a host has joined, the modes are put back after each warm-up pass. If the loop's source switches a mode after it has called the model, a pass that is
repeated for a step begins with the modes that the first one began with. That is left out in a step that changed a value named in `host_local`, because a switch behind
a flag would not be made again. The trainers' hooks at the start of an epoch are not repeated either, which is why the modes are not reset for every loop.

**Tests.** `test_a_later_warm_up_pass_leaves_the_modes_alone`, and `FrozenAfterTheBackwardPass` in `test_plain_pytorch.py`.

**Cost.** None.

**Attack.** A switch after `backward()` behind a named flag, or in a trainer's hook, still made the repeated pass lack a gradient. `late_switches.py` now notes the modes at a pass's first gradient.
What the pass switches after that is undone for a repeated pass, and made again at its end. That reads the modes up to three more times in a step. The tests are "a layer that is frozen after the backward pass"
in `test_one_time_code.py` and "counts and a late switch" in `test_lightning.py`.

The same switch between the forward and the backward pass was still not undone (scripts-a4). If the source shows that a named value decides about a switch after a call of the model,
hooks now note the modes at each call of a module, and a repeated pass gets them again call by call. Only such scripts pay for those hooks, which do nothing inside compiled code.
The tests are "a switch between the forward and the backward pass" and "switches before and between two forward passes" in `test_one_time_code.py`. They compare the weights, and replace
an expected failure that compared the losses. A second reader found them as strict: the stub repeats step 11, and equal weights need equal passes.

That reader found other weights if the flag's switch comes between two micro-batches, or before the second one's backward pass, because calls were followed only up to the first gradient. All calls are followed now,
each with the modes of its next gradient, and the pass ends with the modes of the first one. Three more cases in `test_one_time_code.py` show that. Nobody else has attacked this change.
