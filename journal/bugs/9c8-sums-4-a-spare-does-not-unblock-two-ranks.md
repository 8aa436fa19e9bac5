# A spare does not unblock a run of two ranks

Ids: 9c8-sums-4. Found by the independent test of [the fix of 9c8-K2](9c8-K2-steps-commit-without-a-sum.md), which had caused it.

**How it showed.** Both disks of a noisy group of two ranks filled. A spare with room joined, as the status advised, and still no step committed.

**Cause.** While no disk took a sum, each lane's keeper went round all hosts, full or not, from an offset of its own. The lanes never met a sound disk in the same round.

**Fix.** A lane stays with a keeper that took its stripe in the last round. The other lanes try the hosts without a failure in one retry, and all hosts in the next, since a disk that has room again does not say so.

**Test.** `one_spare_with_room_unblocks_every_rank`.

**Cost.** If only some full disks get room again, finding one can take twice as many retries.
