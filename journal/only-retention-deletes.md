# Only retention deletes, and a restore can change its mind

2027-01-01

**Problem.** A review of e478ea6 showed, on real processes, four ways to lose a pinned checkpoint and two ways
to replay from step 0 beside sound ones. Each came from a rule that looked right where it stood.

| The rule | What it did |
|---|---|
| Checkpoints after a divergence describe a state that no longer exists, so retire them. | `accept_divergence` and a late store deleted the only copy of the weights as first trained. |
| A whole object with wrong bytes will stay wrong, so retire its checkpoint. | One read during a copy that preallocates deleted a sound checkpoint. Hosts did the same to their own files, even for a permission error. |
| A disk has one file for each shard ID. | A replay with noisy kernels wrote its wrong state over a sound shard. |
| A restore only ever falls back, so that it ends. | After a second outage the run kept its bad choice. With an origin that had been cleared away it never ran again. |
| A listed checkpoint can be rewound to. | The run discarded its live state for files that were gone. |

## What we chose

**Evidence labels, and one function deletes.** `Catalog::remove` is called by expiry and by `forget-store`. The log
entry that retired a checkpoint regardless of its pin is gone. On a disk, a damaged file moves to another list of the
inventory, the scrub goes on reading it, and only the leader's order unlinks it.

**Files are keyed by their whole name**, which already had the checksum in it. The leader then needs to know which
of several files a save has made, so the inventory says that. The other option was to save a replayed step only after
a vote had matched its digest. We did not build it: hosts have moved on by then, and it would not stop a snapshot with a flipped bit.

**One search serves three questions**: what to restore, whether something ahead of a replay has become usable, and
whether the target of a rewind can be read. They differ only in patience. The first waits for absent holders and for
the store, once for each checkpoint. The others wait only for reads in progress and for hosts that are reconnecting. That is
what makes a restore end, in place of the ceiling: it goes up only to a checkpoint whose shards have just been verified.

## Options that we reasoned about and did not build

- **Several checkpoints for one step**, keyed by step and term. A diverged checkpoint would then not block its step. It changes
  the store's layout and every command that takes a step, for one case: a run that stops at exactly that step. We save the next
  step instead, and list that case among the known issues.
- **Skipping ahead only when that saves more than a load costs.** The review's own case, 60 steps of 0.1 s, would have
  fallen under any sensible threshold, and with noisy kernels the replay is not only slow but halts. So the run always skips ahead.
- **A rewind to a diverged checkpoint.** The checkpoints before it may then be of the other line of weights, and would have
  to be labelled in turn. `--from-store --from-step` gives the same weights with no new rule.
- **Answering "still checking" to a rewind, and logging it only when asked again.** An interrupted command would then do nothing. But
  every caller would have to poll. The leader holds the command instead, as it does any other.

## The four seeds

All were traced at e478ea6, and each is staged in `testing/sim/tests/restores.rs`.

| Seed | Cause |
|---|---|
| 400559031 | A replay had written checkpoint 5 again and was then retried. A retried restore did not wait at all for a checkpoint that it had passed over. A relay died 1 ms before the choice, so the hosts behind it counted as absent. Holders now get two seconds to reconnect. |
| 910001028 | A replay had written checkpoint 1 again, on hosts that the log did not name as holders. A new leader waited only for the named ones, and one writer had not yet reconnected. It now also waits, for ten seconds at most, for hosts whose disks it knows nothing about. |
| 700318170 | Sums were kept from the second newest checkpoint on. After a rewind that is the target, so the sums of all abandoned steps stayed, which no replay reads. |
| 920001254 | No defect of the product. Rot had made most of 14 checkpoints unreadable, and they rightly stay until three sound ones follow. The checker counted them 4 ms after the last one completed, before an expiry could commit. |

We had guessed that the first two were the ceiling again. Neither was.

## Found on the way

- Removing the ceiling is not enough for a run with an origin. Hosts exit when they cannot load step 0, so they may be gone before the
  better checkpoint is verified. Our first answer was to wait without limit for absent holders and for the store, unless the store's copy
  was damaged. It was wrong both ways. A run with a sound origin needed an operator, and the simulator's new checker found a seed in which
  one wrong read chose an origin that was gone. Now step 0 is treated like any checkpoint: a host looks for it before it is chosen.
- The same checker showed that one wrong read of the store, though it no longer deleted anything, still sent a noisy run back to
  step 0 and into a halt. Damage now counts only when a second download agrees, as a bad batch does.
- By reading: two checkpoints that both need a failing store would cancel each other's downloads at every call, so a search that lasts for a
  whole replay would never see one finish. A checkpoint that has been given up is now only probed, and a probe displaces nothing.
- A live holder whose disk was stuck, so that it never sent an inventory, kept a restore from downloading its shards for ever.
- A checkpoint rotted while it was loading, and the store was empty. Every lane had a host with the state, yet the leader waited two
  minutes for the store, and meanwhile blamed the hosts that could not load. It now lets them resync at once.

## What we ran

- The review's cases for these findings, on real processes. None lost a file or replayed from before a usable checkpoint. Two of them
  now end early, because their rewind is refused.
- Fifteen of the new tests on e478ea6, where they fail. The staged test for seed 920001254 passes there, as it should.
- The review's four planted bugs in this code, each of which now fails a test, and eleven of our own. Nine of those first went unnoticed,
  so we wrote more tests. Two are still unnoticed, because another condition covers each of them in the cases that the tests reach.
- 40,000 fresh seeds with the old checker, none of which failed. After the origin and the second download, 20,000 with the new one:
  one failed, which is the last item above. After its fix, that seed and 10,000 further ones passed.
