# A loader's worker keeps an edit that is taken back

Ids: soaks-f7.

**How it showed.** It was found by reading [the comparison of later loads](code-that-is-loaded-later-is-not-compared.md). In the test, a spawned worker imports an edited `collate_fn`, the file is put back, and a step commits on the edited batch.

**Cause.** The host reads the files after its warm-up and after a new worker's first loads. It does not know what the worker has read before that.

**Fix.** While a worker may be loading its code, the host also exits if one of the script's files has been written since that worker began. Its next process is let in.

**Tests.** `test_an_edit_that_a_worker_has_loaded_is_refused_although_taken_back`, which was an expected failure.

**Cost.** A mere `touch` or `chmod` at that time restarts the host. A script with such workers whose hosts all write one of its modules anew at each start must skip the check. The rule relies on the file system's clock, so it misses a write if that clock is far off.

**Attack.** A second reader found that the modules which `torch.compile` generates in the warm-up were taken for such writes, so a correct script with spawned workers was refused.
The rule now holds only for modules that were imported before `Run` was made, and not for PyTorch's. `test_a_module_that_is_generated_beside_new_workers_is_no_edit` failed without that.
