# A faster replay

A replay could be slower than training. Every group fetched every stored gradient whole over the hosts' own network, while the trainers' fast one stood idle, and it began to fetch only when the step before had committed.

## What changed, and what it gains

These runs compare 56557f39 with this work **on a crowded machine, in debug builds, two runs at a time on four cores**. They show large effects only, and they include the other changes between those commits. Each worker had a network namespace with capped links, and every run ended with the weights of plain PyTorch.

| Change | Shape | Measure | Before | After | Limit |
|---|---|---|--:|--:|--:|
| Gather over the lane | 4 groups, 4 MiB, hosts' links of 25 Mbit/s, and a second network of 2 Gbit/s with Gloo standing in for NCCL | A replayed step, in s | 0.91, 0.76, 2.9 | 0.041, 0.091, 2.9 | 0.017 and the update |
| Fetch ahead | 4 groups, 4 MiB, one network of 250 Mbit/s | A replayed step, in s | 0.18 | 0.08 | 0.07 |
| Fetch ahead | The same with 6 groups | A replayed step, in s | 0.28 | 0.26 | 0.09 |
| Fetch the checkpoint during the warm-up | 3 groups of 2 ranks, 32 MiB, links of 150 Mbit/s | From the last model built to the last state loaded, in s | 19.1 | 3.7 | |

The limits leave out the stripes on a worker's own disk. The last row also has the gain of [one warm-up pass](one-warm-up-pass.md).
In the third run of the first row and in the run of 6 groups, imports took over 19 s, and the first new commit after the change had only two groups. We have not looked into those runs.

The lanes also keep their communicators through the check of a replay's last step now. That check began a generation with new ones, so the first new step waited for a second connect. We have not timed that alone.

## The gather

Each participant writes the stripes that it has read into a sum of zeros, and an all-reduce of bytes fills in the rest.

| Option | Why not |
|---|---|
| The live exchange, with zeros for the other stripes | It divides, and floats do not keep their bits through an addition: -0.0 becomes 0.0. |
| An all-gather, after the hosts have agreed on who has which stripe | It moves half the bytes, but needs that agreement, and a copy for each of thousands of blocks. |
| **An all-reduce of bytes, checked against the log's checksum** | Chosen. A stripe that is missing, doubled or damaged only fails that check, and the hosts then fetch the sum as before. |
| A communicator of its own | A failure would leave the lane alone, but each replay would wait for a further connect. |

A gather that does not move for 24 s aborts the lane's communicator. The replay goes on without it, and the first new exchange is then redone. That took 7 s in the test, and evicted nobody.

Only NCCL gathers, as only NCCL carries a transfer. Gloo usually shares the hosts' links, so there an all-reduce would double the traffic. A Gloo with a fast network of its own gains nothing from this.
The gather has run on the fake GPU and over Gloo, but on no real GPU.

## What was left

- **The round of the log for each step stays.** In it the leader compares each state with the logged digest, before a save or the script can see it. With the next gradient arriving meanwhile, a whole step took 41 ms in the best run, so the round can cost no more than that.
- **Over the hosts' own network a stripe is still read for each group that asks.**
- **A model that is not sharded fetches its checkpoint after its warm-up**, because its host joins only then. For the 16 groups of [one warm-up pass](one-warm-up-pass.md), 2.1 to 2.6 s lay between that pass and the loaded state, with the checks that follow the pass.
