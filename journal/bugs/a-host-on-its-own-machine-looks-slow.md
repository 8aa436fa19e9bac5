# A host on a machine of its own looks slow

Ids: gradients-a1 and gradients-a2, both in the [test of ports](one-bad-port-stops-the-run.md).

**How it showed.** One host of two or three had another address than its peers and the spare, and reached them at 150 Mbit/s. It was evicted as unreachable, although no port of that network was faster.
And a port that had 5 Mbit/s from the run's start was never evicted.

**Cause.** The network was compared with a path inside a machine. Over Gloo it was also measured beside the exchange, whose queue made 19 MB/s look like 0.2 to 3 MB/s.
In the second case the leader takes no complaint early in a run's first step, and the hosts then took that step's time for the usual one.

**Fix.** A path inside a machine counts as 100 Mbit/s at most, if others cross the network. A port that looks slow is measured again once the exchange has been given up.
A step in which a culprit was found does not set the usual time, unless the next ones are as slow.

**Tests.** `test_a_host_is_not_slow_because_its_peers_share_a_machine`, and with `make test-ports` `test_a_host_on_a_machine_of_its_own_is_not_evicted_for_that` and
`test_a_port_that_is_slow_from_the_start_costs_its_host`. Without the fix, the second saw its host evicted, and the third saw no eviction in two minutes.

**Cost.** Over Gloo a slow port is evicted up to 4.5 s later, and a port that only looks slow costs one exchange. A port above 12 Mbit/s is not blamed if the only other paths are inside a machine.
Machines are told apart by their hosts' addresses, so containers with addresses of their own count as machines.

**Attack.** A second reader gave its rules the rates of other layouts, without a network. [Several hosts behind one bad port](hosts-behind-one-port-get-others-blamed.md) were judged wrongly, which is fixed.
