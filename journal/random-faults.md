# Random faults that reach the lost commits

2027-01-01

**Problem.** Drills written by hand lost dozens of applied steps with one partition and one old disk, and found a
dozen other ways to lose a commit or a checkpoint. The simulator had run over a million seeds and reported none of
them. It had two defects. Its judge excused a forgotten commit after any old disk, without a bound: it passed a
staged loss of 71 steps. And its faults never got there: it had no long partitions, no hosts of other runs, no
damaged log, no absent store and no bandwidth.

## The judge

The judge now sees every write to every coordinator's disk, and keeps all logs as one tree (`record/branches.rs`).
It no longer compares step numbers. If any coordinator applies an entry that does not descend from the last
committed one, entries are lost, whether or not they were steps. That matters: at least 275 of the 341 losses below
contained no step at all.

A disk is *bad* from the moment it goes back until its coordinator has passed the rejoin gate. The *budget* is
`bad_coordinator_disks`.

| Bad disks at a time | What the judge demands |
|---|---|
| Within the budget | No committed entry is lost. There is no exception. After the faults end, the run returns to full strength. |
| Beyond it, or one with a single coordinator | Only entries from before that time may be lost. A leader commits nothing that it proposed after a host or the store showed it a lost entry. No committed entry is erased unless the log is set aside, no lost checkpoint is swept, and the run does not begin again. After `accept-loss` it trains on, and every host's state matches a replay of the new log. |

The judge takes the product's word that a disk has caught up. That errs on the strict side: a gate that opens too
early lets the next disk go bad too early, and the loss then counts as within the budget.

Wall clocks are checked differently. One seed in 16 is played twice, with different wall clocks and all else equal,
and every event must come at the same time. That needs no knowledge of which decisions might read a clock.

## The faults

Each seed enables between one and twelve kinds of fault (swarm testing). Half of the seeds draw them from one
subsystem's list, the log's or the checkpoints'. New are:

- A partition that lasts until one side has trained on, after which a coordinator changes sides.
- A second crash just after the first entries have reached a bad disk.
- Hosts that start with another run's folder, and logs that silently lose their last two writes.
- Backups taken after a clean stop, and all disks old or empty at once.
- A store that is absent for a while or emptied for good, and full disks while only the store has the checkpoint.
- Five coordinators with a budget of two, and wall clocks that are up to a day apart.
- Links with a finite rate, in 15% of the seeds. A host's connections and checkpoint transfers take turns on its link.

## On the old rule

We built all this on the old product first, to show that the faults find the known bugs by themselves.
[experiments/old_gate](../experiments/old_gate/README.md) reproduces it. Of seeds 0 to 39,999, 1,131 failed:

| What the drills had found | Seeds | First |
|---|--:|--:|
| An old disk loses several steps | 28 | 3346 |
| An old disk loses a single step | 11 | 2072 |
| An old disk loses only entries that are not steps | 189 | 85 |
| A damaged log loses entries (18 times with steps) | 104 | 41 |
| An empty disk that restarts during its catch-up loses entries | 7 | 6252 |
| An empty disk and a host of another run lose entries | 1 | 6925 |
| A log with committed entries is erased | 105 | 680 |
| A backup of a stopped run is led from, though the leader has been shown better | 9 | 3798 |
| The same with other old disks | 26 | 741 |
| With every disk empty, the run begins again | 42 | 1638 |
| An absent store retires a sound checkpoint | 271 | 96 |
| With full disks, an older state is restored although the store has a newer one | 122 | 201 |
| A decision depends on wall clocks (of 2,500 seeds played twice) | 208 | 16 |
| Others | 8 | |

A script assigns each failure to a row by the last faults in its trace, so a seed with several faults may be in
the wrong one. Manifests' checksums and the exit code of `stop --wait` are outside the simulator, which has neither
files nor a command line.

**Our wrong guess** was that independent faults would combine by themselves, if only each seed had few kinds. The first
version had a restart during a catch-up and a stray host as kinds of their own. In 40,000 seeds, neither lost an entry
that we could put down to it, and full disks showed once. Each needs a follower that is already behind, and the leader and the hosts out of the way. So a kind
may now be a short sequence with random choices at each stage, and may wait for the cluster between them (`lose_a_vote`
and `shift_partition` in `nemesis.rs`). Even so, the stray host takes tens of thousands of seeds.

## On the new rule

The counting gate lost no entry within the budget in any seed. The failures were beyond the budget, or on narrow links,
at about one seed in 25,000. Staged tests for most of them are in `testing/sim/tests/old_disks.rs` and `drains.rs`.

| What happened | Cause | Now |
|---|---|---|
| A lost commit was overwritten without a copy. | A disk's commit index lags, so its holder took it for an uncommitted entry. | A log is copied before entries from an earlier block of terms are dropped. |
| A lost checkpoint was swept before the coordinators had read it. | The new branch had saved and retired an identical one, and checkpoints were named by their content. | A checkpoint is named by its step and its term. |
| With that fixed, the staged test showed that the run still went on. | Coordinators took only the latest manifest as proof, and the new branch had written a later one. | Every manifest is proof. |
| Another lost manifest was swept unread. | The log knew the checkpoint, but the manifest named a later entry, which was lost. | A manifest names the entry that completed its checkpoint. |
| A drain redid a round. | A lone group delayed its vote for its replacement, and the leader took that for a stall. | A delayed vote is not a stall. |
| Both copies of a shard were in one domain. | A second domain joined just before the checkpoint was logged. | The ledger ignores that entry, as it does for one rank. |

Another failure was the model's. A flow's turn on a link was 256 KiB, which on a slow link held up pings for
seconds. A turn now lasts at most 50 ms. The model does not give gradients priority, as the real runtime does when
`link_mbit` is set, and it does not limit what a host receives.

**One shape is left out.** With links of 2 to 3 Mbit/s that the configuration did not declare, healthy hosts were
evicted as unreachable: a block of 256 KiB took longer than the timeout. Links below 20 Mbit/s for each group are now
always declared in `link_mbit`, which makes the blocks smaller. Faster ones are declared in half of the seeds.
[The new detector](a-million-seeds.md) has since lowered that bound.

With these fixes, seeds 5,000,000 to 5,024,999 and 6,000,000 to 6,019,999 pass. One in eight of them went over the budget.
A seed now takes about 28 ms of processor time on a loaded Xeon, where it took 15 ms before these faults and the
invariant checks of hosts and the leader.

    cargo run --release -p spareline-sim -- --seeds 6000000..6020000
