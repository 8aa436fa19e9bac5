# Pre-emption saves nothing with loader workers or behind a shell

Ids: DATA-18, DATA-27.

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
(ENDING-a3). A host now reports when that handler begins and returns, and an exit in between counts as a kill. Each has a test in
`test_ending.py`. A handler that is set after the loop, or that only sets a flag on which the script exits 0, is not seen.

**Still open.** ENDING-a8: `test_a_save_that_ends_on_a_handlers_flag_has_not_finished` is expected to fail.
