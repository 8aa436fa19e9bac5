# A rotation closes no connection

Ids: 9c8-K40. A known issue, staged by the independent test of the guards.

**How it showed.** A worker with only the old key still committed after the third stage.

**Cause.** A certificate was checked only in the handshake.

**Fix.** After each change of its files, a node checks the certificate of every open connection again, and closes one that fails 12 s later.
So that the run's own connections pass, the side that has dialled makes a second handshake, in which both ends name secrets that TLS exports from the first.
The new certificates then count for the first connection. It works alike for idle and one-way connections, and for the `TCPStore`'s.

**Rejected, by reasoning.** To reconnect would look like a fault to every user of a connection. A proof inside the stream would need both ends to read and write all the time.

**Test.** `a_rotation_closes_the_connections_of_the_old_key_and_no_others`.

**Cost.** One handshake for each connection and stage. A node whose copy is not updated now leaves the run.
