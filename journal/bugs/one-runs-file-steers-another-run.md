# One run's file reads and steers another run

Ids: storage-4.

**How it showed.** A new run had the coordinators' addresses of a finished one. With the old file, `export` wrote the new run's weights, and `unpin` deleted its checkpoint.

**Cause.** Requests did not say which run they were for.

**Fix.** Every request of an operator or a launcher carries the file's `name`, and its `run_id` if it has one, and the coordinator refuses a mismatch. `export` and `list` then read the file's own store.
`spareline run` writes the ID into its file, since its runs mostly have the same name. A coordinator that was given `--run-name` also accepts the name in the file that it was started with.
A command also carries the ID from the status that preceded it, so a late copy cannot reach a later run.

**Tests.** `the_file_of_another_run_neither_reads_nor_changes_this_one`.

**Cost.** The protocol changes. Two files written by hand with the same name, the same addresses and no `run_id` still mean whichever run is there.

**Attack.** The code was read, and the original case was run again. Nothing new was found.

Files of the same name have [their own page](a-file-of-the-same-name-steers-another-run.md).
