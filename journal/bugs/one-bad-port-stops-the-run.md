# One bad port stops the run

Ids: gradients-8 = known-13 = promises-8.

**How it showed.** One host lost the interface in `GLOO_SOCKET_IFNAME`, or that fell to 0.5 Mbit/s. No step committed for minutes, beside an idle spare.
A slow port was not judged on NCCL either.

**Cause.** The hosts' pings cross another network, and only a dead path of NCCL had a probe. The leader redid the round with the same groups for ever.

**Fix.** `gradients/ports.py`. Once all hosts of a lane are late, they measure three paths each, and share the rates through a store. A host whose paths are dead, or
slow beside the others', answers `Unreachable`, which costs it the slot. A lane of two also measures its paths to a witness. If a lane cannot even meet, each host names
the stores that do not answer it. An exchange is given up for slowness only once in a step, so that a run at its quorum still finishes the step.

**Tests.** `python/tests/test_ports.py`, all of it with `make test-ports`, and `test_a_slow_port_costs_only_its_own_host` on the fake GPU, which has a new fault for it.
The cases `known/dead-gloo-network`, `known/slow-gloo-network`, `promises/gradient-link-fails` and `gradients/gloo-network`.

**Cost.** Each host has two or three more threads that poll. A test sends for up to 4.5 s. On NCCL a slowdown that all share costs one exchange and one test when it begins,
and so does a healthy exchange of over 12 s before the hosts know its usual time. The NCCL side has run only on the fake GPU.

**Attack.** By its author: two, three and four groups, a lone bad path, and a slowdown of all hosts. On the fake GPU the last evicted two healthy groups: all gave up
the exchange alike, and the leader blamed the first to say so. It now waits a heartbeat timeout for the others.
A second reader had [a healthy host evicted, and a slow one kept](a-host-on-its-own-machine-looks-slow.md), which is fixed. So is [the blame for a port that several hosts share](hosts-behind-one-port-get-others-blamed.md).
By the code, the test opens only communicators like the lane's own, and reads only numbers from the stores.
