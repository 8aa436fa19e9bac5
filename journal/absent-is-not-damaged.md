# What may give up a checkpoint

2027-01-01

**The problem.** The run gave up checkpoints on evidence that proved nothing. A review with real
processes and a million simulator seeds showed it in four ways, each of which ended in a replay from
step 0 or in a lost checkpoint.

| What the leader saw | What it concluded | What was true |
|---|---|---|
| The store answered "not found". | The checkpoint is damaged. | The store was mounted one second late. |
| No host could write a download. | The store is of no use. | The store was sound, and the disks were full. |
| Both recorded holders lacked a shard. | The checkpoint is lost. | A third host had the shard. |
| The store had a step that the log did not list. | It is left over. | The log had lost its end. |

**The rule.** A checkpoint is given up only when newer ones replace it, when a store that has shown
itself present has the wrong bytes for it, or when an operator says so. Not finding a checkpoint can
make one restore pass it over, but changes nothing in the log.

## The two seeds

Seeds 50207327 and 50311103 restored step 0 with a whole checkpoint on the disks. We traced them at
the commit "Count a quorum's hosts in one place, and define a seated copy by the general one", since a
seed does not outlive a change to the simulator. They had one cause. In the first, a host had come
back with an old disk that held a shard for which the log named two other hosts. In the second, the
only copy of a shard was on a host that was paused and that the log did not name either. Each time
the named holders were wiped, the leader retired the checkpoint, and the other host then returned.

We could have made the leader wait for every absent host before it retires anything, but a host may
be gone for good. Instead we deleted the reason: missing shards retire nothing. That leaves
`archive/retention.rs`, which asks only how many newer checkpoints can be read. The price is that the
remains of a lost checkpoint take disk space until two newer ones exist, and that a replay must be
able to save a step that the catalog still lists.

With only this change both seeds pass. That alone is weak evidence, because each run takes another
course from the first retirement that no longer happens. The two staged tests in
`archive/tests/restores.rs` that leave only an unrecorded copy fail before the change and pass after.

## Telling an absent store from a damaged one

These options were reasoned through, and only the last was built.

| Option | Goes wrong when |
|---|---|
| "Not found" is never damage. | One deleted shard makes a restore wait, though the checkpoint before is sound. Uploads still land on a bare mount point. |
| The first upload writes a marker file, which later requests demand. | The marker itself lands on the bare mount point, or a half-copied store has the marker and no checkpoint yet. It also needs a job and a log entry of its own. |
| The store must show a manifest that the log lists. | No checkpoint is listed yet. A half-copied store can also have one manifest and lack another shard. |

The last needs no new state, covers folders and buckets alike, and guards writes as well as reads. A
keeper checks before each job, and again after it has published a manifest or failed a download.
Before the first checkpoint it can only refuse a folder that is missing.

Our first version accepted only the listed manifests. The simulator then showed that after
`accept-loss` on an old backup, the log lists only checkpoints that have long been swept, so a sound
store counted as absent. A manifest of a newer step now shows that the store is present too.

**How long a restore waits.** Steps can be recomputed, and we do not wait for what can be recomputed.
But recomputing takes time too, so the wait is as long as the replay would be, which at worst doubles
the cost of the better choice. A young run would then give up within seconds, so before step 0 the
wait is at least two minutes. That figure is a guess at a slow mount, and was not measured. A run that
began `--from-store` waits without limit, because its step 0 is another run's checkpoint and may be
gone. For the same reason it now saves its first step. `spareline checkpoint forget-store` ends any
wait.

**A bug that we found on the way.** An upload skipped any object of the right name and size. A replay
writes the same bytes under the same name, so a checkpoint that had been retired for a damaged object
could be called durable again with that object still in it. An upload now skips an object only if its
folder has no manifest.

## Checkpoints that the log does not know

A sweep removes only torn uploads and checkpoints that the log has retired. We first recognized those
by their step and their shards' checksums. The simulator showed that to be wrong: a log that had gone
back committed the same steps again, saved the very same bytes, retired them, and swept the lost
branch's manifest, which was the proof that the log had gone back. A checkpoint is now known by its
step and the Raft term in which it was saved.

## Full disks

Every host could read its slice from the store itself, but that multiplies the store's load by the
number of groups. So one host still downloads each shard, and serves it from memory if its disk
refuses it. With a whole lane alive that is one share per host.

```sh
spareline drill scenarios/full-disks.toml --dir record --seed 41101
```

Seeds 41101 to 41110 all restored step 80 from the store. The longest stalls were 1.7 to 3.3 s, with
a development build on a 32-core machine that was busy with other work. With that build and load,
`cascade.toml` missed its goodput and stall limits. Release builds from before and after these changes,
run side by side, both passed it (75.7% and 75.4%).

## Two copies in one rank

The review saw this once, and we had no record of that run, so we closed the ways that we could find
by reading. A change of seat could overtake the entry that completes a checkpoint: the ledger now
refuses that entry. A host that had just lost its seat counted as being in no rank, although it still
held that rank's state. A writer could change rank before its shard was copied. And a run that was
held right after a restore made no repairs.

The simulator's judge now checks the holders when a checkpoint completes, and that copies do not stay
in one rank. With the repair removed, 1,500 random seeds did not notice. `testing/sim/tests/checkpoints.rs`
stages a change of seat in a run that saves only once, and does notice. The judge then found
one more way: the first host of a second domain joined just before a checkpoint completed in one
domain. The ledger now checks domains as well as ranks.

## Mutation testing

A planted bug, "retention clears the last readable checkpoint", had passed every test and 10,000 seeds.
We planted it again, by counting every checkpoint as readable, and
`the_last_readable_checkpoint_stays_however_many_newer_ones_are_out_of_reach` fails on it.

Most of the ledger had been tested only through the simulator. We first wrote direct tests for it, and
then ran cargo-mutants 27.1 against those and retention's own tests alone:

```sh
cargo mutants -p spareline-coordinator-core -f 'crates/coordinator/core/src/run_state/*.rs' -f crates/coordinator/core/src/checkpointing/retention.rs \
    -- --lib -- ledger:: retention::
```

Of 255 mutants, 231 were caught, 18 did not compile, and one turned a loop endless, which the timeout
caught. None in retention survived. Five in the ledger did:

| Survivor | Why | What we did |
|---|---|---|
| `Seating::join`, two changes to `len() - 1` | The test looked only at the second host of a domain. | It checks every host now. |
| `Cause` displayed as an empty string | No test of the ledger read the text. | One does now. |
| `Ledger::resumed_in_term`, 0 and 1 | Only the old rejoin gate read it. | The new gate has removed it. |

The new failure detector then added code to the ledger. We added tests for it and ran the 28 mutants of
that code and of `Seating::join`: 20 were caught, and 8 did not compile.

## Three gaps that were left

A later review listed three cases as limits. We reasoned through each, and measured nothing.

**A bare mount point before the first checkpoint.** The table above rejects a marker that the first
upload writes. `spareline init` can write one safely, because an operator is saying at that moment that
this is the store. The order was the difficulty. If the record comes last, an interrupted `init` leaves a
run whose store is absent, and a repeated `init` cannot tell the store from a bare mount point. If it comes
first, an interrupted `init` leaves a record that makes the next one refuse. So the record is written
twice: before the run begins, and again to say that it has begun. Either shows that the store is present.
Only the second makes `init` refuse, and it is only ever written over the first.

**A half-copied store.** A shard that was missing or short counted as damaged. It is now waited for like
an absent store. Leaving its checkpoint in the log unchanged would have been wrong too: retention would
have counted it as readable and retired the sound one before it, and `stop --wait` would have relied on it.
So the log marks it as incomplete.

**Two copies in one rank.** The change of slot now waits for a third copy, which is one chunk, while the
host is about to resync a whole slice. The other groups train meanwhile. A paused run does not wait,
because the copy only guards against a longer replay.

```sh
cargo test -p spareline-cli a_bare_mount_point_takes_no_first_checkpoint
cargo test -p spareline-coordinator-core half_in_the_store
cargo test -p spareline-coordinator-core only_once_there_is_a_third
```
