# A killed host leaves its fork server and workers running

Ids: soaks-f9, and a part of 9c8-K72.

**How it showed.** It was seen beside [the worker that held up an exit](a-fork-servers-worker-holds-up-the-exit.md). A host whose loader had `multiprocessing_context="forkserver"` was killed, and its workers went on running.
By reading, Spareline's launcher ends them, since it kills the process group of a host that has ended. They are not forked from the host, so they do not hide its death by keeping its sockets open.

**Cause.** A worker dies with its parent, which is the fork server. That server ends when the last holder of a pipe has gone, and each worker holds it.

**Fix.** A thread in each such worker waits for the host's end, and then ends the worker. The server goes with the last of them. A stream that builds its own loader with a fork server is not covered.

**Tests.** `test_a_fork_servers_worker_dies_with_its_host`.
