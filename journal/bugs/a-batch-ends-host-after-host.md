# A batch ends host after host

Ids: gpu-1, gpu-a1. checks-a2, for runs of one or two groups, has [its own page](a-fatal-batch-among-two-groups.md).

**How it showed.** On the fake GPU, one batch had a token beyond the vocabulary. Its device-side assert ended each host that took the slot, and the group
was out for the rest of the run. An `IndexError` in a `for` loop did the same on CPUs.

**Cause.** A batch was skipped only after a check, which needs a process that survives it. Nothing counted the processes that one batch had ended.

**Fix.** When a pass fails, the process asks its GPU for a pending assert, since the error may come from a later call and in cuBLAS's words. It then names the batch to its launcher, and exits
without asking for a check. The leader keeps the machines that were in the group at every such failure (`leader/verification/fatal_batches.rs`), has spares replace them, and skips the batch when none is left.
[The guide](../../docs/BAD-DATA.md#batches-that-end-their-process) has the further conditions for other exceptions.

**Tests.** `test_a_batch_that_ends_its_process_is_skipped` in `python/tests/test_bad_data.py`, the case `token-batch` in `python/tests/slow/test_gpus.py`, and
`a_batch_is_skipped_only_if_no_machine_and_no_outage_explains_its_failures`.

**Cost.** Such a batch ends two processes or more, and three or more if it is no assert or the group is sharded. The other groups repeat one pass at the skip. A new leader counts anew.

**Crashes and hangs** (gpu-a1) name no batch. The launcher now reports a process that a signal such as SIGSEGV or an illegal address has ended, and never one that was killed. The leader counts that, or a pass that does not return,
for the batch that the host had yet to finish when it was fenced (protocol 44). A hang must strike three teams. It counts only after `load_batch_s`, or one hung machine and two spares that compile in their first passes would cost a sound batch.
Each hang used up a spare for good, so a spare that is still in its pass after `load_batch_s` is now killed (`a_host_that_has_lost_its_slot_and_still_hangs_becomes_a_spare_again`).
The other tests are the cases `crash`, `hang` and `address` of the test above, `test_a_batch_whose_hosts_are_killed_is_not_skipped` and `a_crash_or_a_hang_counts_only_in_the_hosts_own_pass`. A second reader had one host crash, and hang, in three teams with other mates each time. Nothing was skipped, and reading showed no way for one machine to be absent from a team that it fails.

**Without a spare** (checks-a2), no second machine tried the batch. And a batch that only new processes had met could not be told from something that they lack, unless it tripped an assert.
In both cases the group now trades slots with one that has been training on other machines. A faulty machine takes its failures along, and is in every team that fails, so it still gets nothing skipped.
A host that keeps its slot and hangs in a pass beside a run that goes on is now killed after `load_batch_s`, like a spare. The tests are `test_such_batches_are_skipped_without_a_spare` and `a_trade_of_slots_shows_whether_it_is_the_batch_or_the_machine`.
A trade costs a redone round, a pause if the run is at its quorum, and a healthy group's processes if the batch is bad. A machine that always fails is traded after every two failures.

**Left over.** A trade needed a third group. With two, it would have ended the last older processes, and new ones would then commit without having been compared with any, which could be a wrong result.
A pass that is late on every host but does end is not skipped either.

**Attack.** The unit test has a faulty mate, a second host of the same machine, a late report, an outage, and an error that only new processes raise.
On the fake GPU, one host made its mate trip an assert on every batch. Three processes ended, that host was replaced, and nothing was skipped. A group of two ranks with one spare skipped its bad batch after three failures.

A second reader found two ways in which one faulty machine could get a sound batch skipped, and mended both. A team's machines were looked up when its report came, so a faulty machine was cleared if its host had come back elsewhere by then
(`a_machine_stays_suspect_although_its_host_has_moved_before_the_report`). And the suspects were numbers of hosts in a run on one machine, and of machines otherwise, so they were mixed up when a second machine joined. That one was found by reading.

A second reader attacked the trade, and found nothing to mend. With real processes, a group traded slots under a `Stream`, a shuffled `DataLoader` with a worker, and FSDP2 with a `Stream`. Only the bad batch was skipped and the audit passed. Every process that computed a batch saw the same samples and random numbers, and a stream's were those of the right shard and position.
Two groups with fatal batches cannot use up the last two older groups, because traded processes count as untried (`two_trades_do_not_risk_the_last_two_copies`).
The rest was only read. The trainers elect the main process anew in each step. A faulty machine stays in every team that fails, and is traded without end, as the cost above says.
A host that is left out is killed only while the run goes on without it, and gets `user_code_s` if it shows signs of work.
The two cases of `test_such_batches_are_skipped_without_a_spare` took 68 s and 54 s on three crowded cores. They wait for events, and restart several processes one after another. The case `hang` would fail if a sound load stalled for 3 s.
