# Count disks, and let hosts only veto

2027-01-01

**Decision.** A restarted coordinator takes part only if the absent coordinators and the disks that may
be bad are together fewer than a majority. Hosts and the store can forbid leading from a log, and
never permit it. This replaces the witnesses of [the first gate](rejoin-gate.md).

## The problem

A review of the first gate lost commits on real processes in seven ways. In the plainest,
`scenarios/old-disks/stale-seats.toml`, one partition and one old disk had 45 applied steps committed
again with other groups, without a warning. The old disk's own ledger decided which hosts were witnesses
enough, and it counted hosts that spares had replaced long before.

A better count of hosts cannot fix that. To two restarted coordinators, "the third is dead and we are
sound" looks the same as "the third is cut off with commits, and one of us went back".

## The rule

Let M be the number of disks that may be bad at once. A restarted coordinator goes on only if

    absent + max(incomplete, min(not verified, M)) < majority

A disk is *verified* once its coordinator has caught up since its start. It is *incomplete* from being
empty or damaged until then, and that is written on the disk. Every commit is on a majority, so some
sound holder of it has answered. `crates/coordinator/consensus/src/gate.rs` has the count, and
`crates/coordinator/consensus/src/replica/rejoin.rs` the steps around it.

M is 1, and can be raised to half of the coordinators, rounded down. One coordinator has M = 0. Two
tolerate a bad disk but no crash, and four behave as five with one of them dead.

**The price.** Of three coordinators, one that restarts while another is down waits. The operator's way
on is an empty replacement. That adds no knowledge: it declares the dead disk to be the one bad disk.
The status offers it only when the count would then pass, and otherwise names `accept-loss`.

## What the count alone misses

Each row is a test of the model, which finds a lost commit or two leaders in one term.

| Without | What happens | Coordinators |
|---|---|--:|
| The count (a majority is enough, as with silent witnesses) | An old disk elects a stale peer. | 3, 5 |
| One replica of the count | The same. | 3, 5 |
| Telling a replica's processes apart | An answer to an earlier process is counted. | 3 |
| The floor | The old disk votes by its own short log. | 3 |
| The fresh term | An absent leader completes a quorum with a forgotten acknowledgement. | 5 |
| The spent vote | The replica votes twice in one term. | 5 |
| "Incomplete" on disk | An empty disk restarts, and passes for sound beside another empty one. | 3 |
| Asking again when a peer restarts | See below. | 5, M = 2 |

The last is new. Answers are collected over time. With M = 2, A is bad and asks. B answers while it is bad,
and catches up. Then C goes bad and answers. At no moment were three disks bad, yet none of the three answers
of a commit's holders has the commit. We found this by argument, and the model confirms it from a staged start.

Two changes rest on argument alone, since they matter only beyond the model's bounds. Terms now come in
blocks, and the gate moves to the *next* block, where it used to add a random number of up to a million. It
does so only when enough replicas have answered in the current block. With the pre-vote, this bounds every
forgotten vote: a replica that is cut off cannot be more than one block ahead. A random leap could land
below such a vote.

## Vetoes

Beyond M, no rule among the coordinators can know. Hosts, the store and other coordinators give the same
input: "this mark was committed". A log that lacks it does not campaign, gets no vote and stops leading.
Within M the best log has every commit, so a veto never delays anything.

| Question | Options | Choice |
|---|---|---|
| How does a late proof stop the run? | The leader logs a halt, as before; or it steps down. | It steps down. A halt writes to the wrong log and sends away the hosts that hold the only good state. |
| Does a veto keep the gate closed? | Yes; or it acts only on elections. | Only on elections. Hosts are often a step ahead of a follower, which could then starve at the gate. |
| How is another branch recognized? | A running hash of the log in each mark; or random terms. | Random terms. Every branch begins at a gate, which draws one of a billion terms, so a mark identifies the log up to it. A hash of an entry that has been compacted could not be checked, while a snapshot keeps the ends of its last 256 terms. |
| How long does a veto last? | In memory; or on disk. | At first in memory. But an operator's first move is to restart the coordinators, so it is now on disk. |

`accept-loss` skips 1,000 blocks, and records that term in a field that every replica stores. Commits before
it no longer veto. A replica that holds such commits copies its log aside and refills. The leader used to infer
"this log may be incomplete" from a gap between terms; that is gone, with [the round in doubt](a-round-in-doubt.md).

A log begins only on `spareline init`, which marks each empty disk as complete. Repeating it is harmless:
it changes nothing once any coordinator has an entry.

## The model check

    cargo test -p spareline-consensus model -- --nocapture
    cargo test --release -p spareline-consensus model -- --ignored --nocapture

The model uses `stateright`, and the real count. Each leader appends one entry, and any message may be late for
ever. The first command took 27 s of processor time, and the searches of the second took 11 minutes in all, both
in a development build on a busy machine.

| Coordinators | M | Restarts | Further elections | States | |
|--:|--:|--:|--:|--:|---|
| 3 | 1 | 2 | 2 | 2,314,409 | thorough |
| 3 | 1 | 3 | 1 | 853,046 | |
| 3 | any empty | 3 | 1 | 728,918 | |
| 5 | 1 | 1 | 2 | 1,710,695 | |
| 5 | 2 | 2 | 1 | 1,089,131 | only the oldest backup |
| 3 | 1 | 3 | 2 | 45,965,287 | second command, thorough |
| 3 | 1 | 4 | 1 | 25,351,139 | second command, thorough |
| 4 | 2 | 2 | 2 | 29,745,939 | second command |
| 5 | 1 | 1 | 2 | 17,359,056 | second command, thorough |
| 5 | 1 | 2 | 1 | 8,701,160 | second command |
| 5 | 2 | 2 | 1 | 12,022,113 | second command |

A thorough search also varies the random term, and lets any replica hear any term. For five coordinators with
M = 2 and two restarts, that did not end in ten minutes. The model has no snapshots, no vetoes and no `accept-loss`,
and an old disk is a prefix of the present log.

The real code covers those under random faults, with 1 to 5 replicas. Seeds 0 to 9,999 passed in each of three regimes:

    SEEDS=0..10000 cargo test -p spareline-consensus chaos

The four drills in `scenarios/old-disks/` passed seeds 201 to 210, in which each coordinator led at the start.
Three end at full strength, and `all-disks-empty.toml` ends paused.

## Mutants

    cargo mutants -p spareline-consensus -f '**/gate.rs' -f '**/replica/rejoin.rs' -f '**/replica/veto.rs' \
        -f '**/inbound.rs' -f '**/outline.rs' -f '**/peer.rs' -- -- --skip model

We ran this with `SEEDS=0..60`. At first 43 of 278 mutants survived, and some were serious: the floor, the refusal
of a vote and the repeated survey could each be deleted. The model needed them, but no test of the real code did,
and one test that was named after the floor did not test it. `crates/coordinator/consensus/src/tests/steps.rs` now plays the
peers of one real replica, message by message. Then 19 of 279 survived, 2 hung, and 4 more tests left these 15:

| Survivors | Where | Why it does not matter for safety |
|--:|---|---|
| 3 | `<` or `<=` on a timer, in `advance`, `why_closed` and `recent_reports` | One instant of difference. |
| 1 | `tick_gate` asks at every tick | More messages. |
| 2 | `give_way` | It only makes split votes rarer. |
| 2 | `forget_progress` drops other messages, or probes one entry earlier | Raft sends again. |
| 1 | `on_rpc` does not bring the image up to date first | A canvass with a stale outline is dropped, and the election is repeated. |
| 1 | `>` or `>=` for a snapshot in `is_from_another_branch` | Both ways give the same answer. |
| 2 | The bound on remembered processes in `identify` | One or two more are remembered. |
| 1 | `ends_before` keeps the snapshot's own term | The outline has that term twice. |
| 1 | The clamp on terms in `accept_loss` | It guards only against a host that lies. |
| 1 | `set_log_aside` leaves the run out of its write | The next write has it, and a crash between them leaves an empty disk. |

Of 11 mutants of the hosts' testimony in `crates/coordinator/core/src/machine/mod.rs`, one survived in a needless condition,
which we removed. Of the four planted bugs that nothing had noticed, three were in the witnesses and the round in
doubt, which are gone. `a_host_behind_a_relay_stops_the_leader_before_it_is_answered` catches the fourth, a leader
that ignores a host that has seen more.

## What is not covered

- More than M old disks, when nobody who knows of the lost commits can be reached.
- Two machines under one name, a running process that is set back in time, and nodes that lie.
