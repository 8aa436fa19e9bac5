# Verify tells no leader

**Found by** the independent test of the operator's tools.

**How it showed.** A save, a pin and a stop confirmed a copy in the store that `verify` had just found damaged, and nothing repaired it.

**Cause.** `verify` told no leader, and a confirmation compares only sizes.

**Fix.** `verify` sends the command `StoreDamaged`, which labels the checkpoint as incomplete. The newest one and pins are then uploaded again from the disks.

**Test.** `a_copy_in_the_store_that_verify_finds_damaged_is_made_again` in `crates/cli/tests/by_hand/runbook.rs`.

**Cost and limits.** A new command in the protocol and the log. `verify --store` tells no run. Damage that nobody has read has [a fix of its own](a-command-confirms-an-unread-copy.md).
