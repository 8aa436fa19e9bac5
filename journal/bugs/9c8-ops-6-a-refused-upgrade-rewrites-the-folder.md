# A refused upgrade locks the old release out

Ids: 9c8-ops-6. Found by the independent test of the operator's tools.

**How it showed.** A `spareline run` of an old release was killed. The new release refused its folder, and asked for a start with the old one. That then refused run.toml.

**Cause.** `spareline run` rewrote the file with its new keys before any coordinator had looked at its log.

**Fix.** It checks each log's format, and `stopped.cbor` where it needs that, before it writes anything. It reads a copy of the log in memory, because opening the file of a killed process repairs it.

**Tests.** `test_a_refused_upgrade_changes_no_file`.

**Cost.** `spareline run` reads each log once more at its start.
