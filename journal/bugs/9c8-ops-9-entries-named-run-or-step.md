# An export drops entries named `run` or `step`

Ids: 9c8-ops-9. Found by the independent test of the operator's commands.

**How it showed.** Their plain values were not in the file. By reading, an entry named `awaited` broke every shard.

**Cause.** The export's own keys had the same names, and so had an outline's.

**Fix.** Such an entry goes under `spareline.state.*`. The outline's key is no longer one that an entry can have.

**Tests.** `test_an_export_follows_the_state_dict`.

**Cost.** None.
