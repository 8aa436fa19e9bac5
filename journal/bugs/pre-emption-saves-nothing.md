# Pre-emption saves nothing with loader workers or behind a shell

Ids: DATA-18, DATA-27, ENDING-a8.

**How it showed.** When every process got SIGTERM, a loader's workers died, and their host crashed before it had saved. Behind a shell
script, the launcher's SIGTERM ended the hosts without a save, and its SIGKILL left them training.

**Cause.** PyTorch's workers die of any SIGTERM, and PyTorch then raises in the host. The launcher knew only its own child.

**Fix.** Workers take SIGTERM only from their parent. A script behind a wrapper reports its process ID, gets the launcher's signals, and is
waited for when SIGTERM has ended the wrapper. It watches its launcher, and dies with it. It also reports its own exit, because a wrapper
may exit 0 after a script that was killed in its save.

**Tests.** `test_pre_emption_saves_whatever_gets_the_signal`, and the two tests of a shell in `test_ending.py`.

**Cost.** Behind a wrapper, a script that ends by `os._exit(0)` counts as killed. A wrapper that gives the script another PID namespace, as
a container does, must pass on signals and the status itself.

**Attack.** SIGTERM was sent during the code after the loop. The launcher passed it on, and so killed a save that would have finished (ENDING-a2);
it no longer does. A script whose own handler called `sys.exit(0)` in the save counted as done, so the job exited 0 with a torn model
(ENDING-a3). Each has a test in `test_ending.py`.

**A flag, or a late handler (ENDING-a8).** The first repair saw only an exit from inside a handler that was set before the loop's end. Nothing can tell a script that has
saved from one that has returned early on a flag. So `signals.py` wraps the handlers whenever they are set, and any exit after a call of one counts as a kill. A signal from
before the loop's end counts too, unless the script has answered it with `run.stop()`. See `test_a_save_that_ends_on_a_handlers_flag_has_not_finished` and
`test_a_script_that_answers_a_signal_with_stop_saves_once`. The cost is that a save which did finish after such a signal runs again, or gives status 1 if the launcher was told to go too.

A second attack sent SIGUSR1, Slurm's usual warning, after the last step and before the loop's end. The handler's flag made the script skip its save, and the job exited 0 with a torn model.
Those warnings are now watched from the join, so a script that has another use for them saves twice. See the case `earlier warning`, which failed before.
A script that answers its flag with `run.stop()` saved and exited 0, whether SIGTERM went to its launcher or to every process. A signal that arrives after its last call of `run.stop()` still counts.
