# NCCL leaves loopback without consent

Ids: 9c8-guard-5. Found by the independent test of the guards.

**How it showed.** With a cluster's `NCCL_SOCKET_IFNAME` in the shell, the workers of a run on loopback listened on the network.

**Cause.** The launchers and the worker set that variable only if it was unset.

**Fix.** On loopback they set it to `lo` whatever it was.

**Tests.** `test_a_run_on_one_machine_is_closed_to_strangers` and `test_naming_an_interface_opens_no_other`.

**Cost.** None.
