# A converted model with tied weights does not load

Ids: 9c8-tools-9. Found by the independent test of the operator's commands.

**How it showed.** `dcp.load` failed with "Missing key".

**Cause.** Nothing recorded a tied weight's other names.

**Fix.** [Each shard's note](9c8-user-3-an-export-has-other-names.md) has them. The export puts them into its metadata, and `convert dcp` writes each.

**Tests.** `test_an_export_follows_the_state_dict`.

**Cost.** None.
