# Whoever reaches a worker's TCPStore can use it

Ids: 9c8-K36. It is also the rest of 9c8-K35. A known issue, staged by the independent test of the guards.

**How it showed.** A plain `TCPStore` client wrote and read at a worker, with or without credentials. The store has Gloo's addresses and NCCL's ID,
so such a caller could take a rank's place, and send a pickle to an object collective.

**Cause.** PyTorch's server accepts its connections itself, and admits everybody.

**Fix.** There are three parts.

- A worker serves the `TCPStore` protocol itself, behind the checks of its other port: the peer's uid, or TLS with a worker's certificate.
  PyTorch's client reaches a store through a tunnel in its own process, which checks the server too. That replaces the three sealed values, and their secret at a Unix socket.
- Each object of an object collective carries a MAC. The ranks agree on its key in the store, and a replacement finds it in the record of set-up.
- Once Gloo has connected on loopback, a rank asks the kernel who has called its port. If that is no rank's user, the communicator is never used.

**Rejected, by reasoning.** A socket filter on PyTorch's listener must know the gate's packets, which takes privileges or a list of ports, and a sandbox may lack filters.
A `Store` in Python would make NCCL's threads take the GIL. A challenge over Gloo would work between machines too, but would make every rank wait for a pair whose path is dead.

**Tests.** `test_tcp_store.py`, which compares every kind of request with PyTorch's server, `test_a_forged_object_is_not_unpickled`,
and `test_gloo_is_not_used_if_another_user_has_called_while_it_connected`.

**Cost.** One more hop on loopback for each request, and three more descriptors for each client. 32 bytes and a hash for each object. Three more requests for each Gloo communicator on loopback.
A release of PyTorch that adds a request needs it in our server too.

**Still open.** NCCL's sockets, and Gloo's beyond loopback, take anybody for a rank while they connect, and nothing on them is encrypted. A caller can stall either.
