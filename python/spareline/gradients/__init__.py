"""How gradients leave a host during the backward pass, are averaged between groups, and come back.

- `layout` gives each gradient its place in a flat buffer, and cuts that into buckets.
- `backward` watches the backward pass, and offers each bucket when it seems to be final.
- `exchange` runs beside the training loop. It follows the leader's rounds, and sends the offers.
- `all_reduce` is the arithmetic and the collectives of one round, over a `lane`'s communicator.
- `sum_buffer` holds the result until the step is committed, and `packing` then makes it `grad`.

An early bucket is only a guess. No host completes a sum before every host has compared what it
sent with what its loop left in `grad`, by `fingerprint`, and has sent again what differs.
"""
