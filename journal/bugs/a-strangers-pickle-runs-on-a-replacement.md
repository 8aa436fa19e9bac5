# A stranger's pickle runs on a replacement host

Ids: security-1.

**How it showed.** A caller without credentials overwrote a set-up record in a host's `TCPStore`. The next host to restart was given those bytes as the result of `broadcast_object_list`, and unpickled them (`stranger-pickle`).

**Cause.** The store has no authentication, and nothing covered a record's outputs. A stream's resume point took the same way, and the trainers' records went between ranks as a pickled object.

**Fix.** `SealedStore` encrypts and authenticates a value with ChaCha20-Poly1305, under a key that is derived from the hosts' private key, the incarnation of the store's process and the value's name. A value that does not open is absent. A holder belongs to one set-up for life, so the only record that can be replayed to it is the true one, and a resume point carries its generation inside the seal. The trainers' records go as a tensor of bytes.

**Tests.** `test_the_package_unpickles_nothing`. [A closed store](9c8-K36-open-store.md) has since replaced the seal, the secret and their tests.

**Cost.** One pass of the cipher over a record for each holder and reader. A stranger can still delete a record, and the group then runs set-up together. A script's live object collectives are as open as the rest of torch.distributed.

**Attack.** On a live sharded run with credentials, a stranger could not open a record's chunks under the key that needs no secret, overwrote them with a pickle, and killed the rank. Nothing was unpickled, and the run trained on. Both original cases pass. Without credentials the same forgery ran, since the status gives the incarnation away.

**Without credentials.** A host on loopback now makes a random secret, which goes into the key of every value in its store. It hands it out at an abstract Unix socket,
and both ends check the other's user with `SO_PEERCRED`. A secret in the run's folder would not have reached hosts of another launcher, or those started by hand.
The cost is a thread in each host, and that the hosts must have one user.
A stranger may still join such a run as a rank and send a live pickle, or reach Gloo's ports, as `docs/SECURITY.md` says.
The test fails without the secret. With two launchers and no credentials, on loopback and with `--insecure-network` beyond it, a killed rank was replaced while its mate kept its process.

**Second attack.** It failed, with credentials and without. On a live sharded run, no key of any store held the broadcast text, and no record opened under a guessed secret. Another user got nothing at the secret's socket.
A stranger then replaced every record with a sealed pickle, gave each store the other's `secret_name`, and killed a rank. Nothing was unpickled, and the run trained on.
By the code, the values that are not sealed are flags, numbers and the backends' rendezvous, and none of them reaches the script.
