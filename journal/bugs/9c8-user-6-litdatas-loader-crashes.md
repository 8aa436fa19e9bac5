# A loader over litdata's dataset crashes the start

Ids: 9c8-user-6. Found by the independent test that ported real programs.

**How it showed.** A `KeyError` or a `TypeError` from inside Spareline.

**Cause.** Every stateful loader was reset as torchdata's is, and every `state_dict` was called without arguments.

**Fix.** Only torchdata's is reset. A `state_dict` that needs arguments counts as none.

**Tests.** `test_a_state_that_only_the_datasets_own_loader_can_read_is_left_alone`.

**Cost.** None.
