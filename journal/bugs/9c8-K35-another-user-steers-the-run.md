# Any local user can steer a run without credentials

Ids: 9c8-K35. Found by the check of the security page, and staged by the independent test of the guards.

**How it showed.** The user `nobody` held the README's run, and exported its weights.

**Cause.** Without credentials, listening on loopback was the only guard.

**Fix.** Both ends of every connection ask the kernel who owns the other socket, and accept their own user and root. The dialling end checks too,
since another user can bind the port of a node that is down. The page does the same, and admits the uids in `SPARELINE_MONITOR_USERS`.
A closed socket is listed as root's, so a caller could send its request and close. A socket therefore counts only while it has an inode.

**Rejected.** Making credentials in the run's folder would put the page behind a client certificate, and would miss nodes that are started by hand.
Reading only `/proc/net/tcp` takes time for every socket of the machine, so it serves only where `sock_diag` does not know the node's own socket.
At first it also served for every caller that had given up, on the thread that has Raft.

**Tests.** `test_another_user_can_neither_steer_a_run_nor_read_it` and `a_peer_has_a_user_only_while_its_socket_is_open`.

**Cost.** One request to the kernel at each end of a new connection. A monitor of another user needs the variable, and a colleague needs credentials.

The workers' `TCPStore` is closed by 9c8-K36.
