# Check, then commit

2027-01-01

**Problem.** A review of e478ea6 found commands that exited 0 and were not true afterwards. The runbook's "Remove
groups" lost a pinned checkpoint with no fault at all. One changed optimizer flag committed a step that no host
could apply. `export` after a confirmed rewind gave the abandoned weights. Each command had been checked against
the run's live state, and none against what was on the disks.

The rule now: a command is refused before it is logged if it cannot be carried out, and it reports success only
once it is true. What can still fail afterwards needs a way back that the status names.

## A host that leaves

The simulator had found this once, in seed 401008979, and 379cb65 excused it in the checker. With that commit
reverted, the seed shows two hosts that had had a SIGTERM. They were dismissed in the pause before a restore,
which went back to step 0 for want of their shards, 26 ms later.

| Option for shards | Verdict |
|---|---|
| Refuse the drain while the host has a last copy | Two drains in a row each see the other's copy. The operator could do nothing about it either. |
| Wait until the store has everything, as `spareline run` did | It never ends without a store, and it ignored the sums. |
| Treat a leaving host's copies as lost, and let repair run | Drain every host, and nobody can take a copy, so nobody can ever leave. |
| **Copy to hosts that stay; if none can, one copy will do** | Chosen. The last copy may be on another leaver, which then waits in its turn. |

The host goes only when the *catalog* lists the new holders, because `export` and a new leader go by that.

Sums are not copied. A host writes 2/G of its gradient in every step, so after a few steps they are larger than
its shards of a checkpoint. One save replaces them. Sums between the two newest
checkpoints can therefore leave with a host. They matter only if the newest is then lost in every tier.

**Wrong guesses.**

- *A leaver can simply wait.* A run below its quorum cannot finish a save, and a leaver got no slot, so each would
  have waited for the other. A waiting leaver now gets a slot while the run is paused. Our first version also let it be
  chosen as a replacement, which the next entry withdrew, for ever: 4 of 12,000 seeds.
- *The leader knows who has sums.* A new leader knows nothing of a dead host, and dismissed it at once. The old
  checker passed 30,000 seeds with that hole. One that takes a drained machine's disk away found it in 2 of 2,000.

A SIGTERM is a deadline that we cannot see. Leaving at once would repeat the seed, and waiting without limit would
only end in a SIGKILL with no message. The disk gets ten seconds, and the status says what was left undone.

## New settings

| Option | Verdict |
|---|---|
| Make the optimizer's entries a fixed fact of the run | It refuses SGD with new momentum, and `amsgrad` turned off. Both work. |
| Try an update on the real state before logging | A host has that state only after a restore, and a sharded optimizer needs its whole group. |
| **Refuse settings that need an entry which a non-empty state lacks** | Chosen. Optimizers make their entries in the first update, which the warm-up pass already runs. |

That cannot see a schedule that raises at its 1,001st step. So a host reports an error in an update, and the log
keeps it. Halting at the first report would let one outage of a metrics server, called from `on_step`, end a run.
It halts when the same step fails again after a restore.

New settings then apply *from the failed step*, although that has committed. This is safe because the commit fixes
only the gradient, which came from the state before. It is allowed only while the log has no digest of the state after.

The length of the sum is compared like a setting and not like a fact, so that a resume can add a metric.

## The store's record

A stopped run has no hosts, so the leader now writes `run.json` too, whenever the store's rewinds differ from the
log's. The record names a log entry, which makes it a veto. We first named the last *applied* entry. After
`accept-loss` that is older than the lost one, so the record of a rewind that had been given up was never replaced.

## Smaller choices

- **The last step.** Refusing another `steps=` unless the run had stopped would have broken a job that is killed and
  started again with more. A host is refused only while a live host disagrees, or if the run is already past its step.
- **Seed 702120239** looked like the same bug, and was not. A stop overtook the script's own, and a rewind did not
  clear "the script has finished".
- **A skip and a resize in one step.** A resize now waits for a commit that skips nothing, so there is only one order.
  That was not enough: the skip of a group that is then removed never showed in `steps.jsonl`, which now names it.
- **Hosts on one disk.** "Leave as much as you take" leaves 1/(n+1) of a disk to n hosts. We first counted the folders next
  to a host's own, which misses pods with their own mounts. A floor of free space needs no count. It is capped at
  4 GiB, or a large disk that is full of data would get no sums.
