# A deleted store passed for one that has the checkpoint

Ids: storage-a6, saves-d4, saves2-d2, stalls-e6.

**How it showed.** With no live host and the store's whole folder gone, `save --durable` and `stop --wait` warned and exited 0. An operator could then have deleted the only copies, on the hosts' disks.

**Cause.** A store that could not be opened was taken to be visible only to the hosts. The commands also did not look if the last host died after they had been given.

**Fix.** Both exit 1 unless a host or the command itself has found the checkpoint. The status says when no host was left to look.

**Tests.** `without_a_live_host_the_command_itself_looks_at_the_store` has a new step. `a_look_at_the_store_that_the_hosts_do_not_live_to_make_is_not_taken_as_made` is new.

**Cost.** On a machine that cannot read the store, both commands fail for a run without live hosts, which includes one that has already stopped, and if the leader changes while they wait.

**Attack.** A second reader found by reading that only the leader's process knows that no host has looked. If that leader died just before the command's last poll, the command exited 0 (saves-d4).
Both commands now look themselves after any change of leader. `a_later_leader_cannot_say_that_hosts_have_looked_at_the_store` tests that rule, and the race was not staged on real processes.

A third reader staged the same for a job (saves2-d2). With the store deleted, the launcher and the Slurm script exited 0 if the hosts had died before the stop, and also if the job found the run finished.
A launcher now looks itself, unless the leader that it last saw running has ended the run and a host has looked. The Slurm script looks if any launcher has failed.
`test_a_job_looks_at_the_store_if_no_host_was_left_to_do_so` and `test_a_job_that_finds_the_run_finished_fails_if_the_store_has_lost_it` failed before that. In those rare ends, each launcher reads one manifest and one listing,
and fails if it cannot open the store where its hosts do. `is_success` in the status still follows the log. By reading, `stop --wait` fails a sound stop only at the cost named above.

That reader also saw that a stop which ends during a replay had no host look, and did not say so. It now does, and the launchers then look (`a_stop_that_gives_up_its_replay_says_that_no_host_has_looked_at_the_store`).
The fixture of `a_rewind_is_one_incident_that_names_the_operator` had a checkpoint without holders, which is no longer a rewind's target, and now names two. A second reader found its assertions unchanged.
In eight [staged stops](a-stop-during-a-hung-update-ends-unsaved.md) by another reader, exactly those that gave up their replay said that no host had looked. By reading, the next stop that saves clears that mark.

A fourth reader attacked saves2-d2 on real processes, with stand-ins for Slurm, and found nothing. A job that found the run finished exited 1 if a shard was gone or cut short, if the manifests were gone, and if the store was emptied.
After a failed launcher, the script exited 0 with a sound store and 1 with a deleted one. So did `spareline run` on a finished run. A change of leader at the end was only read: the launcher then looks itself.
By reading, one gap was left (stalls-e6). If all hosts of a held run die while their launchers drain, those exit 0 before the run has ended, and the script did not look. It had to ask for the status only after the stop had ended, over a second later.
A fifth reader reproduced that with a job step that ends late: the job exited 0 with its store deleted. The script now also looks if the status says that no host has, or if the leader has changed during the job, since a later leader cannot say.
`test_a_job_looks_at_the_store_if_its_launchers_have_left_before_the_stop` failed in both ways before that. The cost is that a job with a change of leader fails if its batch script cannot read the store. Its author attacked this with a sound store and with the other tests of the script.
A sixth reader only read the script, and found no way to a false success. If the job's first status had no term, or an older one, the terms differ and the script looks.
