# A failing GPU costs an evaluation, or holds all groups

Ids: soaks-f1, soaks-f2. A second reader found them in [the repairs to the repeat of an evaluation](the-repeat-of-an-evaluation-has-holes.md).

**How it showed.** Under Hugging Face and Lightning, the main process met CUDA's error for a bad ECC in an evaluation. Nobody repeated that evaluation, so its save was lost, and with it perhaps the best model (soaks-f1).
Under Lightning on the fake GPU, the main group declared `user_code_s` again while a kernel of its last batch was still running. A GPU that hung there would have held all groups for 30 minutes (soaks-f2).

**Cause.** Every exception but a lost rank's was taken for the script's own, which would end the next main process too, and so removed the note. And the end of the batches was taken from the CPU, which only queues them.

**Fix.** The note also stays after an error of a device, a disk or a peer, by the test that launchers use. The process waits for its device before it declares the time again.

**Tests.** `test_an_evaluation_that_raises_is_repeated_unless_the_script_is_at_fault` and `test_an_evaluation_declares_no_time_until_its_gpu_is_done`. Both failed before.
The first is the test of soaks-e3 with one more case.

**Cost.** An error that every machine meets, as on a full shared disk, now ends a second main process in the repeat, as a crash does. With only two groups that forces a restore. It happens once, until an evaluation has ended.
An evaluation waits for its GPU a moment earlier than its metrics would.

**Attack.** The case of soaks-f1 ran with real processes under Hugging Face, among two groups: the best model and the early stop were the expected ones, without a restore.
After the merge with the takeover of a step's work, a second reader ran `test_trainer_records.py` with `FULL_FAULTS=1`. All passed, but the test of soaks-f2 was skipped, for lack of a GPU.
By reading there is no crash loop: a repeat leaves its marker before it begins, and a machine's error does not remove that. The renamed test is as strict, since it keeps both cases and now demands the exact type of the error.
