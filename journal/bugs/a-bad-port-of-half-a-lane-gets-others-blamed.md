# A bad port of half a lane gets others blamed

Ids: stalls2-d7. This bug is open.

**How it showed.** We gave the rules of the port test the rates of a lane of five, with three hosts behind one dead port. They blamed the other two.

**Cause.** Hosts are [judged together](hosts-behind-one-port-get-others-blamed.md) only if they are under half of the lane. Otherwise the hosts outside have as many broken links or more, both in the test and for the leader.

**Fix.** None yet. The leader too would have to count links between machines. If the lane has only two machines, its rates cannot show which port is bad.

**Tests.** `test_a_dead_port_is_blamed_on_its_machine_although_that_holds_most_of_the_lane` is expected to fail.
