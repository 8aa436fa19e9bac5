# A pin stays missing after a late copy

**Found by** the last independent test of the operator's tools.

**How it showed.** A run went on while its store was still being copied. The status warned of a missing pin for ever, although `verify` and a rewind read it.

**Cause.** The first look labelled it as damaged, and nothing looks at such a checkpoint again.

**Fix.** One that is missing and has not been seen since the move is labelled as unanswered, so each save and stop looks again. Such a look does not count as a failure of the store.

**Test.** `a_pin_that_a_moved_store_lacks_is_reported_until_it_arrives` in `crates/cli/tests/by_hand/runbook.rs`.

**Cost and limits.** One look in each save and stop for each such checkpoint, also after `accept-loss`.
