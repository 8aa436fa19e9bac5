# The lowest group looks slow

Ids: known-25.

**How it showed.** In the simulator, on narrow links, the lowest group was evicted as slow (seed 3807106546). In seed 4280078711 a host was blamed for a sum that stood behind many pings.

**Cause.** The first was put down to the model's padding, but lay in the all-reduce over TCP, which the simulator and the drills use. Only the lowest group sends the blocks that are not added up,
and a reducer timed each sender by its last block of any kind. The second was the model's: each ping in a link's queue waited for a turn of its own.

**Fix.** Senders are compared by the blocks that all of them send. A turn on a simulated link also sends the pings that come next.

**Tests.** `carried_bytes_make_no_group_look_slow`, which was an expected failure, and `what_takes_no_bandwidth_waits_for_no_turn_of_its_own`. We did not run the second seed again, since the simulator has changed since.

**Cost.** None.

**Attack.** A second reader saw both tests fail without the fixes. With two and four groups on links of 2,000 and 400 kbit/s, nobody looked slow.
