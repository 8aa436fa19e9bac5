# A stop does not wait for hosts that are starting

Ids: tests-d2, stops-e4.

**How it showed.** A test restarted a job after a blackout, and pressed Ctrl-C before its scripts had imported PyTorch. The run stopped two seconds later without a checkpoint, and the launcher failed and said so. No commit is lost.

**Cause.** [A stop waits for a restore](a-stop-during-a-hung-update-ends-unsaved.md) only if enough hosts are alive, and the leader does not know of those that are starting.

**Fix.** A launcher tells the leader, as often as it polls, that some of its hosts have yet to get through their warm-up (`Command::HostsStarting`, which is not logged). While it hears that, an operator's stop
does not give up for want of hosts, for up to `final_save_s`. The hosts then restore, replay and save under that stop, so they do not undo it. A stop whose last step is saved already does not wait.

We did not make every stop wait for absent hosts. A run without hosts is stopped in order to rewind it, and that would have taken a minute or two each time.
Nor does a launcher hold back its stop, because `spareline stop` does not go through one.

**Tests.** `a_stop_saves_with_the_hosts_that_are_still_starting` was the expected failure. The simulator has no launchers, so the test now sends their command. It also has a restore under way, a change of leader and hosts that never come.
`test_a_stop_waits_for_the_hosts_that_a_launcher_is_starting` has real launchers. `a_stop_does_not_wait_for_absent_hosts_if_it_is_hurried_or_does_not_need_them` guards the quick stop.

**Cost.** A new command, from a launcher that is starting hosts. A stop of a job whose script cannot start takes `final_save_s`. A new leader waits two polls, which is 2 s for up to 500 slots, for the launchers to speak, and their word lasts `outage_s` longer.
Hosts without a launcher are still not waited for, and neither are those that need over `final_save_s` to start.

**Attack.** A second reader let the hosts lose power during a stop's replay. If they needed about `final_save_s` or more to start, the stop waited for them, and gave up in the second in which they came,
because the replay's clock had run on (stops-e4). That clock now stands still while they are awaited. `hosts_that_start_again_during_the_replay_of_a_stop_get_time_for_it` shows it.
If they never come, such a stop takes twice `final_save_s`, as it did before. By reading, a launcher's word cannot prolong a stop further, and hosts that die just as a stop begins are missed if their launcher has not spoken within two heartbeat timeouts.

That reader checked the changed test. It keeps the old case and its demand, but adds the launcher's command, so it no longer asks anything for hosts without a launcher. The old form could only be met by waiting in every stop,
and the bug had shown under a launcher. The test with real launchers covers what was added, and was seen to fail when they do not send the command. Together they are as strict for that bug.

A third reader only read stops-e4, and found nothing. The replay's clock stands still only while hosts are awaited. Under one leader that ends `final_save_s` after the first such wait of a stop, and at once if the job is ending.
