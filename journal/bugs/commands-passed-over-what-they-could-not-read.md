# Commands passed over what they could not read

Ids: storage-9, storage-10, storage-11, promises-12.

**How it showed.** `verify` exited 0 without its store, and for a damaged checkpoint that left the disks while it ran. `export` took an older checkpoint if the newest
manifest was damaged, and abandoned weights after one flipped bit in the run's record. Another bit there paused a sound run. `list --json` denied pins that it could not know of.

**Cause.** Errors became warnings or default values, `verify` excused all tiers together, and the record had no checksum.

**Fix.** A store that cannot be opened is a problem of each checkpoint in it, and a problem is excused only if the checkpoint has left that tier. A live run says where its store is.
The choice of a checkpoint, which `export` and `--from-store` share, is refused if an unreadable one may be meant. `list` exits 1 then, and prints `null` for what it does not know. The record has the manifest's checksum.

**Tests.** `no_command_passes_over_what_it_cannot_read` and `every_change_of_one_bit_in_a_record_is_caught_and_an_old_record_is_read`.

**Cost.** `verify --config` fails on a machine that has not mounted the store. The record and the status each have a new field. A record from 51cc3b88 stays without a checksum until the next rewind.

**Attack.** The code was read, and nothing was found. `a_checkpoint_that_leaves_the_disks_during_a_verify_is_still_judged_in_the_store` now tests the race in `verify`, and fails without its fix.
