# A lane that is lost with its disks takes its stored sums along

Ids: known-34, and the part of storage-2 in which a whole lane is on one machine.

**How it showed.** With kernels that are not deterministic, a run halted in its replay after every host of one rank had lost its disk.

**Cause.** Only the hosts of a lane have its sum, and they stored it without sending it anywhere.

**Fix.** One of each stripe's two hosts sends it to a keeper: the next rank of its own group, or a host on another machine that the leader names if the whole lane is on one. The sender's vote waits up to `sum_write_s` for the keeper's sync.
A replay already finds files of any rank on any host.

**Tests.** `the_loss_of_one_lanes_disks_leaves_a_copy_of_each_sum`, which was expected to fail, `a_lane_on_one_machine_keeps_a_copy_of_each_sum_on_another` and `a_keeper_that_stops_answering_holds_up_one_step`.
The tests that take a sum away now take the keeper's copy too.

**Cost.** With G groups, about 1/G of a gradient goes over each host's link and to its disk in every step, and the vote waits for it. That wait has not been measured. The drain of a spare that keeps copies now waits for a checkpoint. Protocol 44.

**Attack.** A second reader removed the `sums` folders of one lane in a real FSDP run with noisy gradients, and the replay gave the same weights. On the fake GPU, such a replay computed no step again. With one machine, the leader's search for a keeper took time in the square of the hosts, and now ends at once.
From reading: the third copy is missing if the keeper is two steps behind, if the blackout comes while a keeper that takes over `sum_write_s` is still writing, or if a lone group's `link_mbit` is too low for it. The loss of the lane then halts the run as before.
