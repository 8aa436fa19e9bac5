# The loss of one domain or machine rolls back durable steps

Ids: 9c8-core-3. Found by the independent test of the core.

**How it showed.** Two groups trained in one rack, and the spares waited in another. The first rack was lost with its disks, and the run went from durable step 51 back to 40.
The same happened to a lone group with `link_mbit`, when its machine was lost.

**Cause.** The leader named a keeper only for a lane on one machine, and did not look for another domain. And `durable_step` read only the log, which lists a sum from its first copy.

**Fix.** `Spread::is_met_by` now judges the copies of shards and of sums: they must outlive the loss of any one domain, machine or rank. The leader's status calls a step durable only if the live copies of a checkpoint
meet that, or the store has it, and those of every later sum do. A lane in one domain gets a keeper in another.

A lone group still sends no copy that its link cannot carry within `sum_write_s`, since that would starve its checkpoints and resyncs. Its steps now become durable with the next checkpoint.
A run that has ended, and a coordinator that does not lead, know no live copies and still go by the log.

**Tests.** `a_lane_in_one_domain_keeps_a_copy_of_each_sum_in_another` and `a_sum_that_a_narrow_link_keeps_on_one_machine_is_not_durable`.

**Cost.** Such a lane sends its gradient to another domain in each step. `durable_step` can fall when a host dies, and trails by a step while a keeper's copy does. Each status visits every stripe.

**Tried.** The only group of a noisy run sent its copy whatever its link, and its next vote waited up to three times as long as the link needs. In the simulator its first steps were still not durable,
and `a_first_copy_is_awaited_for_as_long_as_its_link_needs` missed its limit. On real processes the case then saw no recent checkpoint in the store for two minutes. We did not find out why, and took the change back.

**Also tried.** A lone group sent each copy that took under half of its recent rounds. The drill `tight-link-lone-group` then stalled for 20 s and lost its returning group, in four runs of four, so that was taken back. Probably a wait for the joiner lengthens the rounds, and the copies then fill its link.
