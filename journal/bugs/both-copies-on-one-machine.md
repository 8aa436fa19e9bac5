# Both copies of a shard were on one machine, or waited for one that had left

Ids: storage-2, CONTROL-9, known-47.

**How it showed.** In one failure domain, the loss of one machine's disk destroyed pinned checkpoints. A one-node job that resumed on another node never
completed a checkpoint again. A checkpoint could be logged as complete after a drain had taken one of its two copies.

**Cause.** The rule for two copies looked at domains and ranks, but not at machines. It counted every host that had ever joined. The log did not check that the holders were still in the run.

**Fix.** The leader and the log share one rule, in `crates/coordinator/core/src/run_state/separation.rs`. It includes machines, and leaves out hosts that are dismissed or that the
log lists as gone. The log refuses a checkpoint with a dismissed holder. If every host of the other machines has the writer's rank, the shard goes to two other hosts.
The hosts of a lane pair up by machine for a stored sum if the lane has one domain.

**Tests.** `in_one_domain_the_copies_are_on_two_machines`, `checkpoints_wait_for_the_other_machine_only_until_it_is_gone`, `no_checkpoint_waits_for_a_machine_that_was_dismissed`,
`a_checkpoint_is_refused_once_a_holder_is_dismissed` and `every_stripe_has_two_hosts_in_different_domains_and_on_different_machines`. The simulator draws clusters of one domain,
checks machines, and no longer counts a drained copy.

**Cost.** A new log entry, and a new field in a lane. With two machines in one domain, checkpoints now wait up to a minute while one is down. With two domains, they are in one
domain after that minute, where they used to wait for ever. A lane that is wholly on one machine still keeps its sums there. After `accept-loss`, a log can
still list a checkpoint whose files the lost commits had removed: the entry was true when it was proposed, and a restore passes that checkpoint over.

**Attack.** One of two machines was paused under real processes. Checkpoints waited for it, then completed on two hosts of the other. When it came back, the two newest and a pinned one
each got a copy there. In the rig, a checkpoint waits while the other machine has only a spare that still holds the state of the writer's rank. An older test demands that,
and the spare drops its state at the next commit, so it stays. Resizes of real processes did not reach that state.
The simulator believed the log's list of hosts that are gone, and now fails if that names a host which has long run undisturbed. 3,000 seeds and 255 with long steps pass with that. The rig judges absence by its own clock, and the simulator is right
not to bind ranks to domains that no host has named. The audit's excuse now has a test, `copies_share_a_domain_only_once_every_other_has_long_been_away`. It allows 29 s for a host with a slot too, for which only the rig checks the full minute.

The rest of known-47 has [its own page](a-lost-branch-removes-listed-checkpoints.md).
