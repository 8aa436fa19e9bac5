# Credentials seem to cover torch.distributed

Ids: known-33, security-14.

**How it showed.** A run with credentials opened unauthenticated ports for gradients and weights with only a line in a log. The documents said that with `resync_mbit` the state moved only over TLS, although a sharded group gathers its weights in every step.

**Cause.** Gloo, NCCL and the `TCPStore` have no authentication, and Spareline cannot add any.

**Fix.** A PyTorch host with credentials refuses to listen beyond loopback unless `--trusted-network` or an interface for Gloo or NCCL is given. The Kubernetes manifests have a NetworkPolicy. The documents say what crosses those ports.

**Tests.** `test_credentials_alone_do_not_open_torch_distributed`.

**Cost.** Such runs need one more flag. The NetworkPolicy has only been checked against its schema.

**Attack.** On an interface beyond loopback, a sharded script with credentials was refused with the remedy, and trained with `--trusted-network`. One experiment's command line lacked the flag, and has it now.
