# A first reader

*2027-01-01*

**The test.** Someone who knew PyTorch, and had written none of this, read `docs/ARCHITECTURE.md` and then
had to explain one step, one eviction and one rejoin from the Rust code. The table of words was meant
to be skipped. It was on the screen with the rest, so this was not a blind test of the words.

**The result.** All three could be explained, from `run_state/entry.rs`, `leader/decide.rs`,
`leader/response.rs`, `leader/votes.rs` and the host's `lib.rs`, `machine/mod.rs` and `slice/resync.rs`.
The host's `lib.rs` helped most. The leader had nothing like it.

| What stopped or misled the reader | What changed |
|---|---|
| The document says "evict" and "fence" by turns. The code has both as functions, and the log has neither. | Both overviews say that they are one thing, and `Entry::Reconfigure` says that it is the entry. |
| `leader/recovery.rs` sounds like a rejoin, but is about a paused run. A rejoin is in `schedule` and in the middle of `commit`, which had no comments. | `decide.rs` begins with a map of the three paths, and `recovery.rs` points to it. |
| `Leader::count` ends a round, and can commit, evict or halt. | It is `tally_votes`, and has a comment. |
| `decide` reviews gradients before it counts votes, and a host's vote waits for its disk. "One step" had neither. | Both are steps of their own there. |
| "One step" gave each block one "reducer", and left out that PyTorch's early buckets are guesses. | It describes both exchanges. |
| The table defined "replica" as a coordinator, and a group as a replica. In the host, `replica` is the model state. | The host's comment and table say "this host's copy". The module keeps its name. |
| `A@7` in the resync diagram, and a group that "has met". | Both comments are rewritten. |

The table had 27 rows, and the three paths needed seven. The document now explains the few others
that it uses where they first appear.
