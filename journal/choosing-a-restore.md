# Choosing a restore only when it is sure

2027-01-01

**The problem.** The log says which checkpoints were complete, not which can be read now. Disks come
back empty, old or damaged, and the store may be down. A restore that finds out halfway has to be
logged and begun again, and every host drops what it had loaded.

**Options.** These were reasoned through and tested, not timed.

| Choose by | Goes wrong when |
|---|---|
| the log | any shard has lost both copies |
| the keepers' inventories | a file went bad after the scrub last read it |
| those, a read-back, and a look at the store's listing | an object in the store has the right size and the wrong bytes |
| those, a read-back, and the downloads themselves | a holder dies during the load |

The third was written first, with a job of its own for the look. Downloading before the choice
replaced it: it is the only proof that the store has the bytes, they are needed anyway, and the
job could go. The price is that shards on disks do not load while the others download, and that
the status says "paused" and not yet "restoring" for that time.

**How long to wait for an absent holder.** Giving up on it costs the replay from the checkpoint
before, so that is how long the leader waits, and at least ten seconds for a reboot. The clock must
not run while there is no quorum: after a blackout of a minute every holder has been absent for a
minute, and the first hosts to return would send the run back to step 0.

**What it costs.** When two whole lanes are lost for good, the run waits those ten seconds for
nothing, even if the replay is shorter.

Hosts with empty memories do not wait for the choice: they take [a head start](a-head-start.md).

**What it missed at first.** Downloads were ordered only while the leader was choosing. If the one
host that had downloaded a shard died during the load, after another host of its lane had finished,
nobody asked again. The search now goes on for as long as a checkpoint is loading.

`crates/coordinator/core/src/checkpointing/tests/restores.rs` has each case, and a property test which demands that
after any faults the choice is the newest checkpoint whose shards really exist.
