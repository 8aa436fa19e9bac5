# Hosts behind one port get others blamed

Ids: stalls-d4, stalls2-d4, in the [test of ports](one-bad-port-stops-the-run.md).

**How it showed.** We gave the test's rules the rates of a lane of 48 on six machines, one of which had a bad port. For a slow port, 32 of the 47 pairings named healthy hosts too, and the other 15 named nobody.
For a dead port, all 47 named healthy hosts too.

**Cause.** Each host was judged by its own three paths. Those of a healthy host may all lead to the bad machine, and a host on it has fast paths to its neighbours.

**Fix.** The hosts with one address are judged together first. They are at fault if their paths to other machines are exactly the bad ones, some other path between machines is good, and they are under half of the lane.
Each then names all hosts outside its machine, so that the leader sees which end has more broken links.

**Tests.** `test_the_hosts_behind_one_slow_port_are_blamed_although_they_reach_each_other_fast` and `test_a_host_whose_few_paths_all_lead_to_a_machine_with_a_bad_port_is_not_blamed`.
They give rates to the rules. No run on a network has had that layout.

**Cost.** None is known. A machine with half of a lane or more was [still judged host by host](a-bad-port-of-half-a-lane-gets-others-blamed.md), which has since been fixed.

**Attack.** A second reader gave the rules a port that was only ten times slower. Sharing could explain that rate, so the hosts were judged one by one, and healthy ones were named again (stalls2-d4).
If one machine explains all slow paths, now only its hosts can be named: see `test_no_other_host_is_blamed_for_a_shared_port_that_is_only_ten_times_slower`, which failed before. Some pairings still name nobody at that rate.
Another reader attacked that with 4,800 random lanes of three to six machines, in which the pairs of a turn share each port. With sound ports nobody was named. With one port 10 or 20 times slower, others were named in two lanes each, and are in none since
[large machines are judged as a whole](a-bad-port-of-half-a-lane-gets-others-blamed.md). That port is found in 21% and 56% of single tests, and otherwise waited for. A network that was slow for all did get healthy hosts named, which the same change has mended. These were rates given to the rules, and no network.
