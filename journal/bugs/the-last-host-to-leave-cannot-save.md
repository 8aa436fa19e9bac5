# The last host to leave cannot save

Ids: promises-c3, saves-d1, saves-d2, saves-d3, saves2-d1.

**How it showed.** In seed 2020 of the promise check, five hosts got SIGTERM half a second apart, with steps of 50 ms and `min_groups = 1`. Four handed over and left, each before the next signal.
The fifth trained on alone until its own signal, tried to save for 120 s, and exited 0. The store had step 310 and the log 315. The status said so, and the next start replayed the five steps.

**Cause.** Each earlier signal is an ordinary drain when it arrives. A checkpoint was listed only with two copies on the hosts' disks, and only a listed one is uploaded, so a lone host could save nothing.

**Fix.** In a stop of a run with a store, a shard for which no host can take a second copy is listed with one holder, and uploaded as usual. Such a checkpoint is complete only once the store or a second host has it.
Until then the status and the history do not show it, and it replaces no other. The history then names `(store)` as the shard's second node.

**Tests.** `hosts_that_are_told_to_end_in_turn_leave_the_last_step_in_the_store`, which was the expected failure and now has more shapes, and `the_last_hosts_only_copy_is_not_called_complete`.
The simulator's checker and the two audits were changed to let the store count. A second reader found them less strict than before, and tightened them.
The checker had allowed one holder in any held run, had not asked whether a host could have taken the copy, and had counted such a checkpoint as complete. Now the run must be stopping, no calm host with a slot may be able to take the copy,
and the checkpoint may neither replace another nor be restored. The audits had accepted `(store)` with any `durable` event. They now also demand an earlier fault, if the record lists faults. They cannot tell that the run was stopping, because the history does not say.

**Cost.** That checkpoint has one copy on the disks until the run resumes. Without a store a lone host still saves nothing, since there is no second node.
If the upload has not finished, the next restore first waits for a second copy. With one host and no store in reach, it replays from the checkpoint before, or waits if an earlier replay has shown that this one would diverge.

**Attack.** Its author sent three real hosts SIGTERM 3 s apart: the run ended 5 s after the last signal, resumed from its last step, and passed the audit.
A second reader kept the store down in the simulator, and broke three things. Each test failed before its fix.

- saves-d1: the lone checkpoint counted for retention. An older checkpoint and its stored sums were removed, which left one complete checkpoint where two are promised (`the_last_hosts_only_copy_replaces_no_checkpoint_and_no_sum`).
- saves-d2: the next start restored it although it had never been complete, which the audit forbids (`the_last_hosts_only_copy_gets_its_second_before_it_is_restored`).
- saves-d3: if its holder was leaving, a copy in the same domain made it complete (`a_leaving_hosts_only_copy_is_not_completed_inside_its_domain`).

After those fixes, 80 seeds with signals in turn, kills, an absent store, pins and changes of leader in the stop and in the restore broke nothing. Eight of them resumed with a lone checkpoint.

A third reader found the changes to the checker, the ledger and both audits at least as strict as before. The outside audit's rule was run on the history of two real hosts that got SIGTERM in turn.
It accepts that history, and rejects it without the `durable` event or without an earlier fault. No case of that audit has such a stop, because a drill cannot finish without hosts.

- saves2-d1: with no host left, `rewind --unverified` made the lone checkpoint the run's state, which is a restore of a checkpoint that was never complete. The log now refuses that target (`the_last_hosts_only_copy_is_no_target_for_a_rewind`).

The wait without limit, under `accept_divergence`, ends when either a second host or the store returns (`a_restore_that_must_wait_for_the_second_copy_goes_on_with_a_host_or_the_store`).

A fourth reader only read the fix of saves2-d1. The log moves a shard only to two holders, so a complete checkpoint that loses a host does not become lone, and stays a target for a rewind.
