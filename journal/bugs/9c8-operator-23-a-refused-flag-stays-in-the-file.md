# A refused flag stays in the file

**Found by** the last independent test of the operator's tools.

**How it showed.** After a refused `--set hosts_per_domain` or `--set bad_coordinator_disks`, the plain command failed too.

**Cause.** `spareline run` wrote `run.toml` before the coordinators checked those two keys.

**Fix.** It checks them first.

**Test.** `test_a_refused_setting_is_not_kept`.

**Cost and limits.** None.
