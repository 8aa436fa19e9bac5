# An update inherits the grad mode

Id: 9c8-step-19. The independent test of the PyTorch client showed it.

**How it showed.** A script called `run.step` under `no_grad`, and its `on_step` clamped a weight. It halted at its first restore. Under `inference_mode` it halted after step 1.

**Cause.** An update inside `run.step` had the script's mode, and one in a replay had the loop's.

**Fix.** The warm-up notes the mode of the first `run.step`, and every update and every repeat of `on_step` runs in it. Inference mode counts as `no_grad`. Always turning autograd on would have broken such a script at step 1.

**Test.** `test_every_update_has_the_autograd_mode_of_the_first_step` in `test_extra_passes.py`.

**Cost.** None.
