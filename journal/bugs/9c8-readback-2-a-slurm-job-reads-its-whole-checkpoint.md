# A Slurm job reads its whole checkpoint before it exits

Id: 9c8-readback-2. Found by reading, in the independent test of [the fix that added those reads](a-command-confirms-an-unread-copy.md).

**How it would show.** After a lost node or a new leader, the batch script ends with `checkpoint save --durable`. No host is left by then, so that one process read every byte, for however long it took. Slurm would kill a job that had stopped cleanly.

**Fix.** The script passes the new `--sizes-only`, and so looks as closely as the launchers do.

**The opposite gap.** Without a live host, `pin` read nothing and exited 0 for a damaged copy. It now reads the copy itself within its 20 s, and tells the run of damage.

**Test.** `a_pin_reads_the_store_itself_if_no_host_is_running` has both. No test times the script on a large checkpoint.
