# Code that is loaded later is not compared

Ids: noise-f3.

**How it showed.** A `collate_fn` was edited after the host had imported it. The loader's worker was started with `spawn`, imported the file again, and a step was trained on the edited batch.
The same held for a module that a pass imports after the warm-up.

**Cause.** A host compared only what it had loaded itself, when it joined and when it was warm.

**Fix.** Before a host hands in a gradient, it compares what has been imported since it began to load that batch with what it had announced. While it has a new child process that was not forked, it compares
the files too. If one differs it exits, like any host with an edited script. The worker itself does not refuse, since that would look like a bad batch. An import in an evaluation is left alone.

**Tests.** `test_an_edit_that_is_loaded_later_does_not_reach_a_gradient`, which replaces an expected failure.

**Cost.** If a loader spawns its workers anew in each epoch, any edit of the script stops all hosts at the next epoch, until the file is put back or the job is started again.

**Attack.** Only by its author.
