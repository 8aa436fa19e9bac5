# A fork server's worker keeps its host from exiting

Ids: soaks-f6.

**How it showed.** In an attack on [the refusal of later edits](code-that-is-loaded-later-is-not-compared.md), both hosts raised and then never exited, so the launcher restarted neither. Their loader had `multiprocessing_context="forkserver"`.

**Cause.** A loader's worker takes SIGTERM only from its parent, so that a scheduler's signal does not crash a host that is saving. Such a worker's parent is the fork server. When Python exits, it terminates its workers and waits for them without a limit.

**Fix.** A worker whose parent is not its host keeps PyTorch's handler.

**Tests.** `test_a_host_can_end_a_fork_servers_worker`.

**Cost.** A SIGTERM to all processes of a machine ends such workers. By reading it did so before, since it ends the fork server, and they die with their parent.

**Attack.** Its author ran the case again. A second reader read the fix, ran its test, and found no regression. A forked or spawned worker has its host as its parent, also behind a wrapper, so it takes SIGTERM as before.
Both callers run after `multiprocessing` has told the worker who started it. A host that is killed [still leaves its fork server](a-killed-host-leaves-its-fork-server.md) and those workers behind, since each keeps the other alive.
