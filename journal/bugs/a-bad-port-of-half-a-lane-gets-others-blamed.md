# A bad port of half a lane gets others blamed

Ids: stalls2-d7, stalls-e1.

**How it showed.** We gave the rules of the port test the rates of a lane of five, with three hosts behind one dead port. They blamed the other two.
They also did if the whole network was slow, at under 12 Mbit/s (stalls-e1).

**Cause.** Hosts were [judged together](hosts-behind-one-port-get-others-blamed.md) only if they were under half of the lane. Otherwise the hosts outside had as many broken links or more, both in the test and for the leader.
The fast paths inside a machine also made its hosts look sound when all ports were slow.

**Fix.** A machine of any size is judged as a whole, and the leader first counts the machines to which a host has broken links. If every measured path between machines ends on one of them, the test also measures one that does not.
Nobody is blamed if all paths between machines are slow and no one machine has an end of each.

**Tests.** `test_a_bad_port_is_blamed_on_its_machine_although_that_holds_half_of_the_lane`, which replaces the expected failure, `the_hosts_of_one_machine_are_blamed_although_they_are_most_of_their_lane`
and `test_a_network_that_is_slow_for_all_is_not_blamed_on_the_hosts_with_a_machine_of_their_own`. No run on a network has had that layout.

**Cost.** Such a lane may measure a fourth turn. A lane on only two machines has the same rates whichever port is bad, like [two hosts without a witness](a-healthy-host-is-blamed-for-a-dead-nic.md).

**Attack.** Its author tried 4,800 random lanes of three to six machines and rates in which the pairs of a turn share each port. A dead port, or one of 100 kB/s, was blamed on its own hosts every time, where the old rules had named others 448 and 54 times.
A network that was slow for all got somebody named in 704 of them, which is how stalls-e1 showed, and now in none. The first form of that rule also excused a slow port among hosts with one address, which `make test-ports` showed (`test_a_slow_port_is_blamed_among_hosts_that_all_have_one_address`).
By reading, a host whose broken links all lead to one machine now ranks below a peer that also had one to another machine in the last minute.
A second reader gave the old and the new rules about 29,000 random lanes of two to five machines, with noisy rates, and with no fault, one bad host, one bad NIC, one bad port or a network that is bad for all.
On three machines or more, a bad port was always blamed on its own hosts, and no sound lane had anybody blamed. No case that the old rules had got right went wrong. One NIC among several of a machine may still be named together with a peer, as before, and the leader then chooses.
The new test is as strict as the expected failure in what matters, that no other host is blamed, and it also demands that each blamed host names all ranks outside. It measures only the paths that a real test does, so it no longer demands that every host of the machine is named.
