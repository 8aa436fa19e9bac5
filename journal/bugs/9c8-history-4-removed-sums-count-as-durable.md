# Removed or damaged sums count as durable

Ids: 9c8-history-4. Found by the independent test with a recorded load.

**How it showed.** A cleaner removed a running worker's sums, or one bit flipped. The status called step 98 durable, and the loss of one more disk rolled the run back to step 6.

**Cause.** A process listed its sums once, and read them only in a replay.

**Fix.** A thread compares each file's metadata every 1.5 s, or less often above 3,000 files. It reads those that have changed, and all others at most every ten minutes, at 32 MB/s.
A file that is absent or damaged leaves the host's list. The durable step then falls, and [the run saves](9c8-core-7-a-lost-copy-of-a-sum-is-not-made-up-for.md).

**Tests.** `files_that_are_removed_or_damaged_are_reported_as_lost_and_no_others` and `the_leader_gets_a_new_list_when_a_file_is_lost`.

**Cost.** One more thread, and those reads.

**I/O errors.** A file whose reads fail may be intact, so it stays listed and a replay waits for it. After three failed reads in a row, the host's files up to its step count as no copies, until it is read or retired. That costs one save.
The tests are `a_file_that_keeps_failing_is_reported_until_it_can_be_read` and `files_that_keep_failing_are_no_copies_until_they_can_be_read`.
