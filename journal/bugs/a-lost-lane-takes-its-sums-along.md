# A lane that is lost with its disks takes its stored sums along

Ids: known-34, and the part of storage-2 in which a whole lane is on one machine. **This bug is open.**

**How it showed.** With kernels that are not deterministic, a run halts in its replay after every host of one rank has lost its disk.

**Cause.** Only the hosts of a lane have its sum, and they store it without sending it anywhere.

**Fix.** None has been tried. A host can already serve files of any rank, and a replay finds them. What is missing is the write: a host must stream its stripe to a host
of another rank and machine, and its next vote must wait until that host has synced it. A copy that is made later is not enough, because the next commit logs a digest that needs this sum.

**Tests.** `the_loss_of_one_lanes_disks_leaves_a_copy_of_each_sum` shows the bug, and is expected to fail.

**Cost.** The copy would add 1/G of a gradient to each host's link in every step, with G groups.
