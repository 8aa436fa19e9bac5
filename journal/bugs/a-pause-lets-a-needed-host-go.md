# A pause lets a drained host go that the quorum needs

Ids: CONTROL-11.

**How it showed.** A host was drained in a run at its quorum and without a spare, so it stayed. When another host restarted, the drained one exited 0, and the run stayed paused.

**Cause.** Only a commit asked whether the quorum needs a group. In a pause or a hold no group works, so the scheduler dismissed every drained host.

**Fix.** While no group works, a drained host gives up its slot only if a quorum of groups is whole without drained hosts, or if placement has a successor for it.
A host that is forced out, has had a SIGTERM or has exited still goes. The status names each host that stays for the quorum.

**Tests.** `a_pause_lets_a_drained_host_go_only_if_a_quorum_is_left_without_it`, `a_hold_lets_no_drained_host_go_that_the_quorum_needs`, and the case `control/drain-at-the-quorum`.
`the_hosts_of_a_lane_do_not_all_leave_on_each_others_word` relied on this bug to get one drained host out of a held run. It now forces both out, and still demands that just one goes.

**Cost.** Emptying a paused or held run by draining its hosts needs `--force`, or `stop`.

**Attack.** The two new tests fail without the rule. A second reader checked the changed test: if each leaver may count on the other's copy, both go and it fails, so it still guards what it did.
In a sharded run at its quorum, the mate of a drained rank was killed, so that the drained rank had to start over. The run trained on with it, because a restart cancels a drain.
