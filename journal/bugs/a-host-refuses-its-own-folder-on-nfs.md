# A host refuses its own folder on NFS

Ids: storage-18.

**How it showed.** A PyTorch host took its new folder on NFS or FUSE for somebody else's (`network-folder`).

**Cause.** The initial state's file has no name, but those file systems show it under one, before the folder is claimed.

**Fix.** Such names do not count as files.

**Tests.** `what_a_network_file_system_shows_of_a_deleted_file_is_not_foreign`.

**Cost.** None.

**Attack.** The original case passes, and the test fails without the fix. Nothing else was tried.
