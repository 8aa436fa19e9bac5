# A store that all share shows the weights

Ids: sec-e9, sec-e10, sec-e11, sec-e12.

**How it showed.** An administrator's store of mode 0777 was refused, and worked after the `chmod +t` that the hint names. The run's folder in it had mode 0755, and a stranger read the shards (sec-e9).
Two hints told the owner to copy what a stranger had planted or could change, also if that was a key (sec-e10, found by reading).
An upload made the run's folder, and wrote its shard, in a store that had become empty just after the host had found it present (sec-e11).
Below the folder of a colleague whom the name service does not know, every check of a path ran `id` twice, and so did each upload: 176 times in a job of five steps on two hosts (sec-e12).

**Cause.** The mode of a store was taken for its owner's choice of readers, but a store that all share is nobody's choice. And only answers of `id` that named a group were kept.

**Fix.** The run's folder is made only with its record, and with mode 0700 if everyone may add to the store. An upload needs that folder, and never makes it.
The hints say to make credentials anew, and that only `chmod 700` keeps readers out of a store. A process remembers that a colleague is unknown, so a path that has passed never runs `id` again.

**Tests.** `a_runs_folder_is_no_more_open_than_its_store`, `an_upload_leaves_a_bare_mount_point_empty`, `test_no_remedy_keeps_what_a_stranger_knows_or_can_read`, `test_a_path_that_has_passed_asks_the_name_service_no_more`.
Three older tests uploaded to a store without a record, and now make the run's folder first: `a_transfer_is_never_faster_than_its_pace`, `no_shard_goes_to_a_folder_that_is_replaced_during_its_upload` and `a_later_manifest_does_not_hide_the_log_id_of_a_lost_one`. Their assertions are the same.

**Cost.** Colleagues cannot read a new run in a store of mode 1777 until its owner opens the run's folder. The folder of a run that has begun already keeps its mode.

**Attack.** First by its author, with the real script and two users who are not root. The stranger read the shard before the fix and not after it, and the job above ran `id` 12 times.
By reading, a volume that goes between an upload's check and its open can still get empty folders, but no byte of a shard. `id` has no time limit, so a slow name service delays a start or a host's first upload.

A second reader **broke sec-e9**: the closed folder [kept every other user from the store, and a store that was copied there stayed open](a-strangers-run-passes-for-ones-own.md).
sec-e11 held. Under the real script, checkpoints reached a store that was moved, one that was emptied and forgotten, that of a copied run, and one that was made only after `init --skip-store-check`, in a run `--from-store`.
By reading, no other path can lack the folder, not even that of a run from an older release: each upload follows `check_present`, which needs a record or a manifest inside it.
The three changed tests are as strict as before. The stranger's store in the second has the run's folder too, so an upload there is stopped by the checks of owner and identity, and not by a missing folder. It fails once the second check is taken out.
With an `id` that took 12 s at each host's first upload, training and saves to the disk went on, no host was evicted, and the last step reached the store.
The rest was only read, the hints of sec-e10 too. An `id` that hangs holds up the start of a node or a launcher, as a mount that hangs does.
`id` still ran at each check for an owner whom it does not know and who passes for another reason, such as the program's owner. That is [fixed](a-stranger-takes-the-name-of-a-removed-run.md).
