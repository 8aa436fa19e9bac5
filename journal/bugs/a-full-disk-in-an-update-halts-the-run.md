# A full disk or a bad device in an update halts the run

Ids: promise-e3, promise-e5.

**How it showed.** In seeds 4004 and 4010 of the promise check's family `mistakes`, `on_step` raised CUDA's error for a bad ECC on every host for a while. The run restored once, met the error in the same step, and halted
with the advice to correct the script. The documents say that errors of a device, a disk or a peer never halt a run. An `on_step` that writes to a full shared disk does the same. Nothing was lost.

**Cause.** A host reported every exception of an update to the leader, which halts at the second failure of a step. Only the launcher's reports of exceptions told the machine's errors from the script's.

**Fix.** Both use the same test. An update that fails with a machine's error ends its process and is not reported.

**Tests.** `test_a_full_disk_in_an_update_is_named_in_the_status_and_outlasted`, whose run exits 3 without the fix. `test_an_update_that_fails_again_halts_the_run` shows that the script's own error still halts the run.

**Cost.** An update that always fails with such an error, as a kernel that cannot be launched does, now restores again and again, as a pass with that error is retried. New settings then do not apply to that step, so rewind past it. `ScriptActivity` has a new variant, `faulted`.

**Attack.** A second reader let a full disk raise for good, once in `on_step` and once in the pass of a `for` loop. Both runs restored until they were ended after 100 s. The terminal showed the traceback once, but the leader never heard of the error, so the status could not name it (promise-e5).
Launchers now report the errors of devices and disks, which still halt nothing, and the status names one that has kept the run from committing for `step_retry_s`.
The fix also took a kernel's illegal address in an update for the machine's fault, so a bug that used to halt the run no longer did. It is reported again. Both have a case in the tests above.
Spareline's own refusals in an update are still reported, and so are a device-side assert and PyTorch's error for a lack of memory, which was only read. cuBLAS's or NCCL's words for a lack of memory count as the device's, and get the warning.
Another reader read the fix of promise-e5, and found nothing: `faulted` reaches no rule that halts a run, skips a batch or demotes a group. That reader also checked the split of the older test, and ran its three cases. Both earlier cases keep their exit status and their count of failures.
The full disk now lasts until the status names it, with a `step_retry_s` of 1, which only makes a wrong halt likelier. The warning is in the leader's memory, so a new leader gives it only after another `step_retry_s`.
With the launcher's report of `faulted` reverted, the test waited in vain for the warning, through eight failed updates.
