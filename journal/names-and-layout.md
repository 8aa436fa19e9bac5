# The field's words, and a layout that shows the product

2027-01-01

**Problem.** A review found that a PyTorch engineer needed a glossary of 26 rows to read the code, and
that the glossary left many words out. Some familiar words meant something else: an *epoch* was not a
pass over the data, and a *follower* was sometimes not Raft's. `crates/` listed the product and its
test rigs as sixteen equals, and `core` was two programs that shared nothing.

## The layout

| Option | Verdict |
|---|---|
| Keep `crates/` flat, with `host-core` beside `host` | It would have had eighteen names in one list. |
| **`crates/coordinator/` and `crates/host/`, each with a `core` and a `runtime`; the rigs in `testing/`** | Chosen. The tree now says that there are two programs, and that each decides in one crate and does I/O in another. |

`cli` still depends on `testing/drill`, `audit` and `workload`, because `spareline drill` ships.

## The words

Older entries of this journal use the words on the left.

| Before | Now | Before | Now |
|---|---|---|---|
| epoch | generation | captain | relay |
| crew | group, or its members | understudy | replacement |
| roster | participants | donor, lender | recovery source |
| share | chunk | keeper | shard store |
| follower (a host) | standby | archivist | checkpoint manager |
| seat | slot, assignment | ledger | run state |
| mark | log ID | patience | heartbeat timeout |
| strike, bench | failure count, quarantine | warm, meet, rally | rendezvous |
| rehearsal | warm-up pass | judge | checker |

The names that cross crates were replaced by a script, which splits each identifier into words and
keeps its case. It changed about 5,000 lines in 316 files. Several large changes were under way, and
they crossed the rename by having the same script applied to each of their commits. Private names,
comments and messages were then rewritten by hand, crate by crate.

**The wrong guess** was that the script could handle prose too. In Rust it told the noun *share* from
the verb by the word before it. In Python it did not, and six sentences came out like "the facts that
the hosts must chunk", two of them in error messages. The compiler and the tests noticed none of them.
A word that is also ordinary English has to be replaced by someone who reads the sentence.

`crates/cli/tests/imports.rs` and `python/tests/test_package.py` keep import circles from coming back.
