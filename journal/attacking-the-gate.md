# Attacking the new gate and its vetoes

2027-01-01

**Result.** We found no way to lose a commit while few enough disks are bad. Beyond that bound, the
store's veto failed in two ways, and each committed about 40 steps twice without a warning. Both are
fixed.

The [first gate](rejoin-gate.md) had been argued, simulated and audited, and was still wrong. It fell
to a reader who built a counterexample. So a reader who had written none of
[the second](counting-disks.md) tried the same: read each promise and the code behind it, look at what
the model check leaves out, and stage each candidate on real processes, outside the drill.

## What broke

**A newer manifest hid the proof of a loss.** Coordinators checked their log against the latest log id
(the Raft term and index) among the store's manifests. That is enough for one log, but a log that has
gone back continues in a higher term than the one it lost. We restored every coordinator from a backup,
wiped the hosts, and brought the store back about 50 s after the coordinators. By then they read it
only every few seconds, and the hosts published a checkpoint first. From then on the latest log id was
one that the log held. With one coordinator and with three, 42 steps were committed twice, and the run
never stopped. Now every manifest's log id is checked. The same staging pauses, and commits nothing twice.

**A store that only the hosts can see never vetoed.** Hosts take the store's location from the log,
and a coordinator takes it from its own configuration and its own mounts. With the same restored
backups, and coordinators that could not see the store, the hosts reported that the last checkpoint
was damaged. It had been swept after the backup was made. The run replayed from step 0, and committed
44 steps twice. Now a host reports the manifests' log ids before it publishes, sweeps, or calls a shard
damaged. The same staging pauses before the restore. We did not have every host read the manifests
when it joins, because a large run has thousands of hosts and a manifest lists every shard.

**`spareline init` made a new store beside a live run.** With every coordinator's disk empty and the
store's folder renamed, it made the folder again and began a run, although the hosts were naming the
earlier one. It now makes a missing folder only if no host has named an earlier run. We kept the
creation itself, because a first start would otherwise need a second command.

**A host made a missing store again.** If the folder went away before the first checkpoint, a host
made it anew, and `stop --wait` passed with the last step in that stand-in. Hosts now never make it.

## What held

Each row was staged by hand, once for each size that it names.

| Staging | Outcome |
|---|---|
| One disk empty, one stale, the leader dead, and a host with the folder of another run of the same name; then that run's coordinator folder in the leader's place | Paused both times, and went on when the real folder returned |
| An empty disk restarted 0.3 s or 1.5 s after its start, the leader dead, hosts wiped, no store; also two such disks of five | Paused, and went on when the leader returned |
| Five coordinators with `bad_coordinator_disks = 2`: one old disk, one empty, the leader dead, hosts wiped, the store away | Paused, and went on when the leader returned |
| Backups from a clean stop on every coordinator, with only the hosts (1 and 3 coordinators) or only the store (3 and 5) knowing better | Paused, and named the lost entry |
| Every coordinator's disk empty | Paused, and `spareline init` refused |
| One flipped bit in one `log.redb`, six times, each with a restart of all coordinators | Trained on, with no step committed twice |
| The store missing, or a bare mount point, for 15 s after a blackout with wiped hosts | Waited, said so, and restored the newest checkpoint |
| `stop --wait` with the store away, or with a single host | Exit code 1 |
| 300 random one-bit changes of a manifest | `checkpoint verify` failed on all |
| `scenarios/old-disks/` and `scenarios/full-disks.toml`, with seeds 71 to 73 | 15 of 15 passed |

These we only read, and found sound:

- **A wrong host cannot stop a sound run by accident.** Its log id counts only for its own run, and the
  file that holds it has a checksum. A host of a *copy* of the run can, and `accept-loss` ends that.
- **A log id can stand for the log's hash.** Disks that go back together always pass the gate into a new
  block of terms. Two branches share a term only if they draw the same one of 10⁹ offsets.
- **Repeating `spareline init`** cannot make an emptied disk count as complete, because every other
  coordinator must answer the new process with an empty log.
- **No decision reads a wall clock.** Wall clocks reach only the history, the page and the drill's hooks.

## What is still open

The first two of these were closed later that day: see
[the end of another entry](absent-is-not-damaged.md#three-gaps-that-were-left).

- Before the first checkpoint is in the store, a bare mount point passes for the store. A marker
  written by `spareline init` would close that only where a coordinator can write to the hosts' store.
- A store that is being copied back, and already shows one of the run's manifests, is taken to be
  present. A checkpoint that has not arrived yet then counts as damaged, and the run replays from an
  older one. No sweep removes it until a newer one is in the store.
- Once a simulated run has lost entries beyond the bound, the judge no longer checks its votes, quorums
  and checkpoints. That was 1,668 of 30,000 seeds.

## Reproducing it

```sh
cargo test -p spareline-store a_later_manifest_does_not_hide_the_log_id_of_a_lost_one
cargo test -p spareline-store a_shard_goes_through_the_store_to_an_empty_disk
cargo test -p spareline-cli a_store_that_only_the_hosts_see_stops_a_leader_whose_log_is_behind
cargo test -p spareline-cli init_makes_no_new_store_while_hosts_name_an_earlier_run
```
