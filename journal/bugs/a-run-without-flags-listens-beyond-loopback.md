# A run without flags listens beyond loopback

Ids: security-6, security-13.

**How it showed.** A sharded group's Gloo listened under the machine's name (`loopback-launch`), and a script's own process group served its store on every interface (`loopback-run`). NCCL was never told to stay on loopback.

**Cause.** Only the lanes gave Gloo an address, and PyTorch binds the wildcard for a `TCPStore`.

**Fix.** Every communicator gets the host's address. Launchers whose run is on loopback, and hosts that listen there, name that interface for NCCL, and launchers for Gloo too. Under a launcher, importing `spareline` makes PyTorch's rendezvous bind a loopback address when it is given one.

**Tests.** `test_a_run_on_one_machine_is_closed_to_strangers`, `test_a_groups_own_collectives_listen_at_the_hosts_address`.

**Cost.** One more patch of PyTorch. A group that is made before `spareline` is imported is not covered. The variable for NCCL has not run on real GPUs.

**Attack.** Both original cases pass. `spareline launch --listen 127.0.0.1:0` did not name loopback for Gloo (security-a4), and now does: `test_a_launcher_that_is_told_to_listen_on_loopback_keeps_gloo_there`. [A group before the import](a-group-before-the-import-listens-everywhere.md) still listened everywhere, which is fixed.
