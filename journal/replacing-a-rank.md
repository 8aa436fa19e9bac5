# Replacing one rank of a group that is already training

2027-01-01

**Problem.** FSDP2 used to get a process group that never raised: once a rank was lost, or before the
ranks had met, every collective returned zeros ([the earlier decision](fsdp-on-zeros.md)). Running code
that we had not written showed two wrong answers with exit status 0. `distribute_tensor` before the
loop gave an all-zero model, which then trained. And every subgroup was the whole group, so an
all-reduce over one axis of a 2×2 mesh summed four ranks.

## Why zeros lost

Zeros are harmless only if nothing keeps them and nothing is decided by them. Set-up keeps them, in
weights, buffers and seeds. Expert parallelism decides the size of its next all-to-all by them, and a
pipeline decides its shapes by them. No list of exceptions could be complete, so the rule is now that
**a collective either runs with its real peers or raises**. The price is the one that made us choose
zeros: a `for` loop cannot catch the exception. That loop now restarts the group's processes, and
`run.train(step_fn)` keeps them.

## Set-up, when the other ranks are past it

| Option | Verdict |
|---|---|
| Skip the collectives, and let the resync overwrite the result | Wrong. A resync does not cover step 0, non-persistent buffers, or a value that the script keeps. |
| Refuse collectives before the loop | It refuses `parallelize_module`'s defaults, `dcp.load` and every `barrier`. |
| The whole group restarts and runs set-up together | Always right, but every fault then restarts and resyncs a whole group. |
| Replay a record from the same rank of another group | The groups' set-ups can differ, as when rank 0 draws a seed. The replacement would disagree with its own group. |
| Replay the predecessor's record | Right if the replacement sends what its predecessor sent, which can be checked. |

We built the last, and the third as its fallback. A record has a digest of everything that the rank
sent, and the bytes that it received. Two other ranks keep it in the TCPStore that every host serves
anyway, so survivors spend no time in Python on it. Ranks that are replaced together still wait for one
another at each collective, or a barrier around a download would stop protecting it.

`pytest python/tests/test_mesh.py -k collectives` runs both ways in one group of four. A killed rank 2 is
replaced from its record: one process starts, and one slice is copied. A killed rank 0 would broadcast
another random value, so all four ranks get new processes, and four slices are copied.

**What we had not foreseen.**

- The first warm-up pass decides the gradient's layout, because it shows which statistics and buffers a
  step has. A replacement needs that layout to resync, but can run a pass only with its group. So that
  pass counts as the end of set-up, and what it showed is part of the record.
- `all_gather_object` pads its pickles with uninitialized bytes, so the digests never matched. The
  digest now leaves out the padding.
- A pipeline schedule exchanges shapes only in its first step, which the survivors have behind them.
  Spareline puts the attributes of stages and schedules back to what they were before the first pass.
  For other code of that kind, a group that fails two warm-up passes in a row restarts.

## A spare with another group's set-up

`test_fsdp2_under_the_same_faults` failed once on an overloaded machine, because a healthy rank had
restarted. Group 0 was slow to start, so the leader had the spare prepare for its rank 1, and the spare
ran set-up from that rank's record. The slow rank kept its slot. Two seconds later group 1 lost its
rank 1 and got that spare. The rendezvous rightly found two different set-ups, but then every rank
restarted, so the healthy one lost its process and its state.

We could have stopped the leader from preparing spares during a slow start. That would have removed
only one way to get there: a host that wakes up after it was replaced is also a spare with its old
group's set-up. So the rendezvous now chooses which set-up the group keeps, and only the ranks with
another one restart. They then replay their new group's record, under the same checks as any
replacement. No pass runs until all ranks have the same set-up. The group keeps the set-up of the ranks
that met as this group most recently. A majority would not do, because a group of two has none, and
several spares could outvote the only rank that has the state. The ranks that stay wait in a collective
until the others have left, so to them it is one more lost rank.

`pytest python/tests/test_faults.py -k another_groups` stages the case with a paused host of group 0,
which wakes up and takes a slot of group 1. With the old rule it fails, because the healthy rank
restarts. The spare still pays for one restart and a second resync, which kept the group out for about
six more seconds on a loaded machine.

## Reconnecting

PyTorch 2.16 can reconfigure a backend in place, but 2.11 cannot. So the script holds proxy process
groups, and each set of processes gets new Gloo or NCCL backends behind them. That is one design for
both versions, and a collective costs a Python call but no longer a hop to another thread.

Gloo's `abort()` frees nobody. The old code abandoned the waiting thread, which would not do any more: a
paused rank that wakes up could write into a pipeline's receive buffer during a later pass. But a Gloo
receive that times out closes all of that backend's connections. A receive with a timeout of 1 ms freed
a blocked all-reduce and a blocked receive within about 25 ms, on PyTorch 2.11 and on 2.16.

A thread that saved a record was once still blocked when its process ended, and so the replacement found
no record. Each new TCPStore client looks up its own address in the DNS, and 3 of 178 such lookups took
5 s here. A process now keeps one client for each peer, and a rendezvous waits until its record is saved.

The NCCL paths follow PyTorch's source, and have not run on more than one GPU.
