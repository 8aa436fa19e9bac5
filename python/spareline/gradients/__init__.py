"""How gradients leave a host during the backward pass, are averaged between groups, and come back.

Start with `averaging`, which follows one gradient from the backward pass to the update. It uses:

- `bucketing`, which gives each gradient its place in a flat buffer, and cuts that into buckets.
- `schedule`, which learns when each bucket is ready, so that a lane can agree on when it leaves.
- `rounds`, which follows the leader, and aborts whatever waits for a round that has ended.
- `reduction`, the collectives of one round, which go by its `Allotment` and end with a `report`.
- `passes`, the arithmetic between those. `packing` has some of it as a fused kernel.
- `norms`, by which a CPU clips the sum.
- `checksums`, which find a bit that has flipped on the way.
- `lane`, the collectives, on a `mesh` of connections. `messages` are those among partners only.
- `greetings`, by which NCCL connects those while the groups train.
- `probe`, which finds the broken path when a lane does not work.
- `ports`, which finds the host whose port is dead or slow when an exchange is late.
- `link_speeds`, which names the host whose link is only somewhat slow.
- `stream`, on which all of this runs, and `sum_buffer`, which holds the result until its commit.
- `transfer`, which sends the state and that sum to a returning group, after the exchange.
- `gather`, which puts a replayed step's sum together from the hosts' shares.
- `views`, through which each parameter's gradient goes into that buffer and comes out of it.

`marks` takes the checksums by which a check sees that `grad` has changed after the backward pass.
`inspection` lets the last of those serve as the gradient's fingerprint too.
`headroom` keeps room on a GPU for the communicators of later generations.

Two rules hold throughout.

**An early bucket is only a guess.** No host completes a sum before every host has compared what it
sent with what its loop left in `grad`, by `fingerprint`, and has sent again what differs.

**All hosts of a lane launch their NCCL collectives in one order**, those inside their groups
included. The order follows from what they have agreed on, and never from what one of them finds
ready or connected. Otherwise two collectives could each wait behind the other in a hardware queue.
Only `greetings` are exempt, and that module says why.
"""
