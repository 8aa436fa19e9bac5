# One failed read rolls back durable steps

Ids: 9c8-core-4. Found by the independent test of the core.

**How it showed.** After a power cut, one `pread` of an intact stored sum returned EIO, once. Within seconds the run had rolled back all durable steps from there.

**Cause.** The host took a file off its list after any error, so the leader saw no holder to wait for. A failed listing passed for an empty disk in the same way, and a failed check of the last step's file deleted it. A shard that gave EIO counted as lost too.

**Fix.** A read that fails is a `ReadFailure`: absent, damaged or unknown. Only the first two take a file off the list or delete it. A listing is repeated until it succeeds.
The leader asks for a listed sum again for all of `boot_wait_s`, with pauses that grow to 30 s, and goes on asking while a hold or a bound keeps the run waiting. Before, it stopped asking for good after `sum_holder_s`. Blocks that have come are kept between the tries.
A shard store says in its inventory whether a listing or a read has failed, and is then waited for like an absent host.

**Tests.** In the simulator, `a_sum_whose_reads_fail_is_read_again_for_the_whole_wait` and `a_held_run_goes_on_reading_a_sum_after_the_wait`. On real files, `a_file_that_cannot_be_read_for_a_while_is_listed_and_kept`, `a_listing_that_fails_is_repeated_and_does_not_pass_for_an_empty_disk` and `a_disk_may_have_more_shards_for_as_long_as_it_cannot_be_listed`.

**Cost.** If every copy of a sum gives I/O errors for good, the rollback comes after 15 minutes and not at once. The inventory has a new field.

**What failed.** The kept blocks were at first known only by their restore and step. In seed 77101138 a host was given another rank in between, and applied its former rank's sum. They are now known by their rank too, which `a_host_that_gets_another_rank_loads_that_ranks_sum` checks.

**What is left.** A sum that trailed its commit, and that the log therefore does not list, gets ten tries in five seconds. Its file is then kept, but not waited for. That step was never durable.
A worker that starts under its old name before its volume is mounted cannot be told from one whose disk was replaced.
