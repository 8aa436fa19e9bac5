# `--dtype` leaves frozen parameters as they are

Ids: 9c8-ops-4. Found by the independent test of the operator's commands.

**How it showed.** A layer that was in no optimizer stayed in float32.

**Cause.** The export knew a parameter only by its optimizer's entry.

**Fix.** [Each shard's note](9c8-user-3-an-export-has-other-names.md) lists the parameters.

**Tests.** `test_an_export_follows_the_state_dict`.

**Cost.** None.
