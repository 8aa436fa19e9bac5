# Naming one interface opens the workers' store on another

Ids: 9c8-guard-9. Found by the independent test of the guards.

**How it showed.** `GLOO_SOCKET_IFNAME` named a private fabric, or even `lo`. Each worker's `TCPStore` then listened on the coordinators' network.

**Cause.** Any value counted as consent for the worker's address.

**Fix.** It counts only if a named interface has that address, and NCCL is then kept to the named ones.
The first version refused a worker with `SPARELINE_ADVERTISE`, which listens at every address, as the benchmarks showed. Its store now takes the named interface's address.

**Test.** `test_naming_an_interface_opens_no_other`. One row of `test_credentials_alone_do_not_open_torch_distributed` took a name that no interface has for consent, and now expects the refusal.

**Cost.** A cluster with two networks names both, or passes `--trusted-network`.
