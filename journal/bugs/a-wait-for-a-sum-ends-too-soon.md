# A wait for a sum ends too soon

Ids: stalls2-d1, stalls2-d2, beside [the sum that queues](a-sum-queues-behind-a-redone-rounds.md).

**How it showed.** In the simulator, with disks that take 12 to 16 s to sync, the first steps of a run committed without their sums (stalls2-d1). Two more ways were found in the code, and shown by unit tests.

**Cause.** The first sum queued behind the listing of the disk, which counted against it. The failure of any other file, such as a keeper's copy, ended the wait for the host's own.
And a host does not report the sync of an aborted round's file. If it had no stripe in the redone round, the leader took its disk for hung in the next step, and did not wait (stalls2-d2).

**Fix.** A host repeats that it is still writing after its disk has finished any file or its listing, or has failed. Only the file of a committed round shows that a disk hangs.

**Tests.** `the_first_sum_is_waited_for_although_it_queues_behind_the_listing_of_a_slow_disk`, `a_host_is_still_writing_its_stripe_when_another_file_has_failed` and
`a_disk_gets_a_new_wait_if_its_last_file_was_that_of_an_aborted_round`, which all failed before.

**Cost.** Such steps commit later, by up to 21 s for each piece of work that was ahead of the sum.

**Attack.** By its author, with the runs that found it. Reads for peers renew no wait, so only a bounded number of events can.
A second reader ran [crashes on slow disks, and faults on hung ones](a-disk-that-is-behind-is-left-with-a-stripe.md). No wait was endless, and a change of leader cost no new wait on disks that had long hung.
A redone round on such disks [does cost one](a-hung-disk-gets-the-sum-of-every-retry.md). The renewal after another file's failure was only read: each file fails once, so it is bounded.
