# Code that is loaded later is not compared

Ids: noise-f3, and soaks-f4 and soaks-f5 under Attack.

**How it showed.** A `collate_fn` was edited after the host had imported it. The loader's worker was started with `spawn`, imported the file again, and a step was trained on the edited batch.
The same held for a module that a pass imports after the warm-up.

**Cause.** A host compared only what it had loaded itself, when it joined and when it was warm.

**Fix.** Before a host hands in a gradient, it compares what has been imported since it began to load that batch with what it had announced. While it has a new child process that was not forked, it compares
the files too. If one differs it exits, like any host with an edited script. The worker itself does not refuse, since that would look like a bad batch. An import in an evaluation is left alone.

**Tests.** `test_an_edit_that_is_loaded_later_does_not_reach_a_gradient`, which replaces an expected failure.

**Cost.** If a loader spawns its workers anew in each epoch, any edit of the script stops all hosts at the next epoch, until the file is put back or the job is started again.
After an edit, a spare whose workers were spawned exits at its first batch too, although they have the old code.

**Attack.** A second reader found two holes.

- soaks-f4: the host compared only before it handed in a gradient. If the edit raised, in a new worker or in an import, the host reported a bad batch. In a real run it was blamed again and again, and the edit was never named.
  Two such hosts would have had a sound batch skipped. The host now also compares after each load, and before it reports that a pass has failed.
- soaks-f5: a spare's workers that had loaded an edit kept it, and were trusted if the file was put back before the spare got a slot. The host now also compares when it is warm.

All four cases of `test_an_edit_that_is_loaded_later_is_not_taken_for_a_bad_batch_or_kept` failed before. In real runs of two groups, spawned workers were started anew after an edit that changed the batch or raised.
Both hosts exited and named the module, nothing wrong committed, no batch was skipped, and training went on once the file was put back.

The rest was only read. With untouched files nothing can differ, whatever the layout or the trainer. A dead worker that `active_children` has reaped is still dead for PyTorch, which asks the same object.
Two more bugs were fixed later. The comparison is of files, so it [missed an edit that is taken back](a-worker-keeps-an-edit-that-is-taken-back.md) between a worker's import and the host's next look.
And in a plain `for` loop, an edited import that raises in the body [ended the host like any error in a pass](an-edited-import-counts-against-its-batch.md).

Another reader read the fixes of soaks-f4 and soaks-f5, ran their tests, and found no regression. Each new comparison raises only if a text differs from the announced one, and comes before the host answers its task.
A worker is now watched for a number of loads, which a further comparison does not shorten. A discarded warm-up pass, or one that is repeated for a commit, is not compared.
