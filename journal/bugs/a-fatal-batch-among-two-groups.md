# A fatal batch keeps one of two groups out

Ids: checks-a2. A part of it is open.

**How it showed.** With two groups and no spare, a batch that crashed its process kept its group out for ever. With one group, the run restored and crashed without end.

**Cause.** Only [a trade of slots](a-batch-ends-host-after-host.md) could put the batch on another machine, and that needed a third group to keep the state and the older processes.
The group's new processes could not be those, because they died before they were compared.

**Fix.** After the second failure, the group returns by [a trial](a-return-is-a-pass-late.md) on the other group's batch, whatever the length of a step, and also in a paused run.
A process that has passed counts as one that has trained. If no spare can settle the batch, the two groups trade slots at that moment, and both stay trusted.
A machine that always fails passes no trial, and one that fails now and then is in every team that fails, so neither gets a batch skipped.
If four teams in a row fail over five times `step_retry_s`, while nothing commits and no machine is cleared, the run halts and names the batch.

**Tests.** `test_such_batches_are_skipped_among_two_groups`, which takes the place of the expected failure, and `test_a_lone_host_that_a_batch_keeps_ending_halts_the_run_and_names_it`.
The slowest case of the first, in which the run goes on meanwhile, runs only with `FULL_FAULTS`.

**Cost.** The trade pauses a run of two groups and repeats a pass. A lone machine that keeps crashing in one pass for five minutes now halts the run, which must be resumed once it is replaced.

**Attack.** By its author, by reading: a failed trial at first had an older group compute the new one's batch at once, which could have ended both. A group with a fatal batch of its own no longer counts as the one that is left.
And hosts that died in their trials would have got the other group's sound batch skipped (`hosts_that_die_of_another_groups_batch_do_not_get_it_skipped`).

A second reader read the trade and the halt, ran their tests, and found no flaw. A trial in a run at its quorum ends with its review, so no step commits short of groups.
The halt does not come of blackouts or kills, which never count, nor of a machine that dies in its warm-up, a replay or a trial. It takes a process that gets through all of those and then fails in the same batch, again and again.
That can still be a machine whose trouble would have passed, so promise 5 now lists the halt among its limits.

**Still open.** A pass that is late on every host but does end counts as no failure. And a run that goes on is not halted for a group that no other machine can take over.
