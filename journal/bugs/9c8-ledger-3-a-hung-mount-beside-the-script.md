# A store that hangs under the script's folder holds up a restore from the disks

Id: 9c8-ledger-3. Found by the independent test of the core.

**How it showed.** The store hung, and the launchers were restarted. The workers' disks had the checkpoint, but the run stayed at "loading, 0% done" without a warning.

**Cause.** A launcher's first workers record the digests of the `.py` files under the script's folder, to notice a later edit. They listed those folders on the loop's thread, just after joining, and one was the store. A mount of data there did the same.

**Fix.** Another thread lists them, the nearest first. The worker waits four seconds for it, and records what has been found by then.

**Test.** `test_a_mount_that_hangs_beside_the_script_keeps_no_host_from_its_work`.

**Cost.** If the listing takes longer, an edit of one of the remaining files is missed, should a pass first load it by a computed name. That was already so beyond 3,000 entries. We did not just stop at other file systems, because finding one takes a `stat`, which hangs too.
