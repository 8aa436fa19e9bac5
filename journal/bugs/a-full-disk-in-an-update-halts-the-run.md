# A full disk or a bad device in an update halts the run

Ids: promise-e3.

**How it showed.** In seeds 4004 and 4010 of the promise check's family `mistakes`, `on_step` raised CUDA's error for a bad ECC on every host for a while. The run restored once, met the error in the same step, and halted
with the advice to correct the script. The documents say that errors of a device, a disk or a peer never halt a run. An `on_step` that writes to a full shared disk does the same. Nothing was lost.

**Cause.** A host reported every exception of an update to the leader, which halts at the second failure of a step. Only the launcher's reports of exceptions told the machine's errors from the script's.

**Fix.** Both use the same test. An update that fails with a machine's error ends its process and is not reported.

**Tests.** `test_an_update_that_fails_again_halts_the_run_unless_a_disk_is_at_fault`, which exits 3 for the full disk without the fix. It also shows that the script's own error still halts the run.

**Cost.** An update that always fails with such an error, as a faulty kernel may, now restores again and again, as a pass with that error is retried. New settings then do not apply to that step, so rewind past it.

**Attack.** Only by its author, and by reading. Spareline's own refusals in an update are still reported, and so are a device-side assert and a lack of memory.
