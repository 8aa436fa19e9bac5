# A host cannot start on a full disk

Ids: storage-19.

**How it showed.** With full disks no PyTorch host came back, so a sound checkpoint could not be restored (`full-disk`).

**Cause.** Each host writes its initial state to its folder.

**Fix.** If the disk or the quota is full, the host keeps that state in memory, and says so.

**Tests.** `test_a_full_disk_does_not_keep_a_host_from_starting`.

**Cost.** Such a host holds one more copy of its initial state in memory.

**Attack.** In `full-disk` the hosts restore and train to the end. The status is 1 because the disks are still full, so that the last step cannot be saved, and the error says so. That is right.
