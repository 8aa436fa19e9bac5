# The loss limits ignore `divide_by`

Ids: 9c8-data-2. The independent test of the data found it.

**How it showed.** One group had 1,000 tokens and the other 20. With `max_loss = 3`, a step whose `Commit.loss` was 3.76 committed, and one of 2.06 was skipped. The status showed another loss than the script.

**Cause.** Each worker divided its loss by its own `divide_by`, and the leader took the plain mean.

**Fix.** A pass reports its undivided loss and its divisor. The leader divides the sum of the losses by the sum of the divisors, for the limits, their baseline, the checked loss and the status.

**Test.** `test_the_loss_limit_and_the_status_have_the_loss_of_the_commit`.

**Cost.** Four bytes in each vote.
