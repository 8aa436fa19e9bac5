# A power cut empties a trainer's checkpoint

Ids: 9c8-record-2. Found by the independent check of recorded requests.

**How it showed.** After a power cut the best checkpoint had files of 0 bytes, or was gone, and no replay saved it again.

**Cause.** Only the bytes of the records were synced. Neither the checkpoint nor any rename was.

**Fix.** Every rank syncs the staged checkpoint. The records are then replaced and synced, and so is the rename, before an older checkpoint is removed. torchtitan's export and the saves outside the loop are synced too.

**Tests.** `test_the_checkpoints_and_their_records_survive_a_power_cut`, in `test_trainer_files.py`.

**Cost.** A save waits for the disk, and each write of the records also syncs their folder. No test cuts the power under torchtitan.
