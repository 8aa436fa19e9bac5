# The rejoin gate

*This rule lost commits, and was [replaced](counting-disks.md) on 2027-01-01.*

**Decision.** No replica trusts its disk at a start. It asks the others, and where they cannot
vouch for it, the hosts. The rules are in `crates/coordinator/consensus/src/gate.rs`.

## The problem

Raft assumes that a disk remembers. Ours come back empty or old, and a replica cannot tell. A
prototype lost commits in two ways: a rolled-back replica elected a stale peer, and one that had
forgotten a term acknowledged a deposed leader. Both are now tests that breach without the gate
(`tests/rejoin.rs`). Without it, 10 of 100 random seeds also lose an entry that a host acted on.

| Option | Why not |
|---|---|
| Rejoin as a new member | Needs a leader, so it cannot end a blackout |
| Wait for a majority that never restarted | The same. With three replicas it also needs both others |
| Trust any disk that is not empty | An old disk looks sound |

## How it works

1. **Lives.** Each start draws a random life. A peer accepts it only after a challenge, and then
   forgets what the earlier life acknowledged. Messages from or to an earlier life are dropped.
2. **The survey.** The replica takes no part in Raft until a majority of trusted replicas has
   answered; or a majority of any kind has, and enough hosts show nothing beyond its best log; or,
   for a first start, all have, with empty logs, and no host objects. Unless every other replica
   answered and a majority is trusted, the verdict must stand for 0.5 s, or 1 s if one is absent.
3. **The leap.** In those same cases the term jumps by a random amount, up to a million, and the
   survey is repeated in the new term. Forgotten terms are then not used again, and a late vote from
   an earlier life finds no quorum. So terms are large numbers, even in a new run, and a rejoin while
   another replica is down costs one election.
4. **The floor.** The replica now follows a leader, but votes as if it held the best log that it
   saw, and does not stand. Once it holds that log, it is trusted.

Two rules came from the [independent audit](independent-audit.md). If every replica answers, hosts of
`min_groups` groups are witnesses enough, after 3 s. If one is absent, an empty disk never makes a
majority. At first it did if hosts remembered the log, and the simulator then lost a commit that they
had not yet heard of. So one dead coordinator and one wiped one now pause the run, which costs time.

Otherwise it waits, and its status says why and what to do. `accept_loss` is the operator's way on.
If the lost log turns up later, its replica erases it and copies the majority's.

**Replacing a machine** is a start with an empty disk under the same name. Peers turn away the old
process if it still runs, and it reports that it was superseded. They remember this only until they
restart themselves, so the rule is: stop the old one for good.

## What the simulation found

`tests/chaos.rs` strikes groups of 1, 3 and 5 with 40 faults a seed: crashes in the middle of a
write, blackouts, old and empty disks, pauses, slow disks, handovers, and partitions, over a network
that loses, repeats and delays. Then it heals and demands progress. Each seed runs three times:

| Disks | Hosts | Promise |
|---|---|---|
| Sound | Wiped | No commit is lost; a bare majority resumes |
| A minority lost at a time | Dead until all replicas are back | No commit is lost |
| Any lost at any time | Truthful, but often deaf | Nothing that a host acted on is lost unnoticed |

The first design passed 300 seeds, and failed 16 of the first 30,000 runs. Over several rounds:

- **Terms were reused** when all disks went back together. We had leapt only if a replica was absent.
- **The repeated survey dropped the best log**, whose owner was slower to enter the new term.
- **Slow disks livelocked.** A replica that was catching up gave up on a timer and leapt again,
  deposing the candidate that it waited for. It now gives up only when the floor's holder is gone.
- **Raft's comparison of last entries deadlocked** when a dead end had the higher term. Votes now
  carry an outline of the log, and a replica that is catching up judges by its floor.
- **A snapshot hid which history it came from.** It now keeps the ends of its last 256 terms.
- **One fix made sound replicas erase their logs**, about once in 2,000 runs, by consulting the image
  while a snapshot was still on its way there.

Two findings were limits and not bugs, the first two below, and the simulation now steps around
them: dead hosts return only after the replicas, and hosts do not hear an overtaken leader.

All three regimes now pass seeds 0 to 99,999:

    SEEDS=0..100000 cargo test -p spareline-consensus chaos

We also removed the rules one at a time. Tests fail without the witnesses, the floor, the challenge,
the forgetting of acknowledgements, the spent vote or the leap. No test failed (3,000 seeds) without
the repeated survey, or without a voter's check that the candidate holds its commits. Those two rest
on argument alone.

## What is not covered

1. **A commit that no answering host remembers**, when a disk that held it went back (to an older
   log, which looks sound, unlike an empty one) and its other
   copies are out of reach for over a second. The majority goes on without it. Wiped hosts remember
   nothing, so with them only sound disks, or one bad disk with every replica present, are safe.
   The layer above [narrows this](a-round-in-doubt.md) for the step in flight.
2. **News that reaches a host after it testified.** The leader that made such a commit may be cut
   off or paused, and tell hosts later. The replicas keep one log, but those hosts are ahead of it,
   and only the layer above can turn them away.
3. **Every disk wiped, and no host connected within half a second.** That is a first start.
4. **Two machines under one name**, once the peers that knew which was the later have restarted.
5. **A running process that goes back in time**, as a restored virtual machine does, or a seed that
   repeats. The gate acts on starts, and tells lives apart by their seeds.
6. **Lies.** A damaged entry must be caught by the disk's checksums. A replica or host with valid
   credentials is believed, so a host that invents a mark can keep a restarted majority waiting.
7. **Chance.** Two leaps from one term land on the same one about once in a million.

The gate does not know runs apart. To it, a folder from another run is one more branch of the log,
and the branch that loses is erased, not refused.
