# Four tests that were wrong

A second reader, who had not written the changes, accepted each.

| Test | What was wrong | Now |
|---|---|---|
| `test_signals_before_a_replay_has_ended_save_the_last_step_or_say_that_they_have_not` | It failed in 2 of 14 runs on a busy machine. A killed process closes its connection only once its memory is freed. If that takes longer than the heartbeat timeout, the leader rightly waits for a host that may be cut off. The logs fit that cause, but do not show the moment of the close. | It sets `heartbeat_min_s` to 5 s. No assertion has changed. Signals during that wait have no test. |
| `test_the_drain_of_a_rank_whose_set_up_cannot_be_repeated_ends` | Its command had 60 s for two new processes, one after the other. Each took 25 s on a busy machine. | It has the 180 s of any other wait for a process. |
| `test_a_batch_that_ends_its_stand_in_too_is_tried_again` | [It depended on which process returned first](a-short-outage-condemns-a-stand-ins-batch.md). | The order is fixed. |
| The checkpoint rig's count of copies | It demanded two copies even if no host could take one, and then accepted one in any stop with a stuck host. | It accepts one only if a stuck host was asked for that shard, or there is no other. A stop does not try a third host before the store. |
