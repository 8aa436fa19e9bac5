# A reader takes a stranger's store

Ids: sec-f1, sec-f2, sec-f3, sec-f4.

**How it showed.** A store was removed from a public folder, and a stranger made one of that name. `checkpoint export` wrote the stranger's weights, and `--from-store` read the same way (sec-f1).
A store was used by its name after its check, so a stranger who took the name in between got the request. While one swapped two stores in a volume of mode 0777, 16 of 150 listings showed theirs (sec-f2).
By reading, a link could be swapped between the check of its owner and the reading of its target (sec-f3).
And `spareline run` kept `SPARELINE_STORE_USERS` from its nodes, so it could not start from a listed colleague's store (sec-f4).

**Cause.** Readers opened a store unchecked, writers had a check of their own, and each attack on stores of mode 1777 had added a special case.

**Fix.** Every reader and writer opens a folder through `StoreFolder::open`. It checks the path as for a node's folder, and refuses a store that everyone may write to.
Below a public folder, all requests go through the descriptor of the folder that has passed. Hosts open the store for each job, as coordinators did already.
A run's folder must belong to somebody who may still write to the store, since closing a store leaves what was planted. The second way to open a store, and the special cases for mode 1777, are gone.
`spareline run` passes the variable on.

**Tests.** `nobody_opens_a_store_that_another_user_has_made_again`, `an_open_store_never_reaches_the_folder_that_has_taken_its_name`, `a_store_that_all_may_write_to_is_refused_and_its_remedy_loses_nothing`,
`what_a_stranger_has_left_in_a_store_gets_no_request_and_gives_no_evidence`, `a_runs_folder_is_no_more_open_than_its_store`, `a_link_that_is_swapped_after_its_check_is_not_followed`,
`test_below_a_public_folder_only_a_listed_colleagues_store_is_read`, `test_a_teams_store_on_a_volume_may_hold_the_runs_of_its_group`, `test_the_hosts_of_a_local_run_trust_the_listed_colleagues_too`.
They replace five tests of `durable.rs` that used a store of mode 1777, or expected that a reader opens a stranger's. `no_shard_goes_to_a_folder_that_is_replaced_during_its_upload` now looks into the stranger's folder itself.
Three tests of `test_slurm_verdict.py` had a store of mode 1777. Two now expect its refusal, and keep their other assertions for the store after the remedy. `test_a_false_record_of_a_stranger_does_not_stop_a_run` uses mode 0755 in both cases.

**Cost.** A store of mode 0777 or 1777 must be closed, or its runs moved into a folder inside it, also for reading. A file system that shows mode 0777 for everything must be mounted closed to others.
Below a public folder, a colleague or root needs `SPARELINE_STORE_USERS` to read a user's store, and that variable now holds for writers too.
A run's folder may not be a link to a place below a public folder. Each job of a host checks the store's path, and up to three of them use a folder at a time, instead of one.

**Attack.** First by its author, with the programs from before and after the fix, and two users who are not root. The false export and the swap showed before it. After it, none of 150 listings under the swap showed the stranger's run,
and their store was refused by a `file://` URL, as `.`, through `/proc/self/cwd`, and for `--from-store`. A run that the old program had saved in a store of mode 1777 went on from its step after the remedy.
Links and `..` were staged in the tests. By reading, a cancelled request could have used a descriptor's number after it had gone to another folder, so a name keeps its number for good. Hard links were only considered: a stranger can make none inside a store. No NFS or Kubernetes was tried.

A second reader then attacked it with two users who are not root, and simulated hosts. **The rule itself held: no way was found to run code as the owner, to read a private store, or to pass off a stranger's store.**
A stranger's store and one of mode 1777 were run against the Slurm script, and open stores against `spareline run`. The races on the path, the descriptor and the links were attacked by reading only.
**The attack found one hole beside the rule**, [under a umask of 000](a-umask-of-000-opens-the-checkpoints.md), and [three faults that the fix had caused](the-rule-for-stores-harms-correct-runs.md). All four are fixed, and those files tell of the attack on their fixes.
These worked when run: umasks 022 and 002, a team's store of mode 2770 with two users, a linked store, a read-only one for `--from-store` and an export, and a volume's root with an `fsGroup` and `lost+found`. A hung store was only read.
A store of mode 0777 inside a private folder stays refused, because another machine may mount it elsewhere.

The second reader also compared the replaced tests with the old ones. Two assertions had been lost, and are back: that `--from-store` refuses a stranger's run in a store that passes,
and that a stranger's closed run or looping link does not fail the listing of the store that holds it. The second one failed. A closed run of root's does fail a listing, as a colleague's always has, since it may be the one that is sought. The rest are as strict, or concern a store of mode 1777, which is now refused whole.
