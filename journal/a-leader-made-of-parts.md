# A leader made of parts

2027-01-08

**The problem.** `Leader` had 44 fields, and twelve files with an `impl Leader` could touch any of them. The test against
circular imports passed only because it ignores method calls. One function tried over 26 candidates for the next entry, and
also changed the timing statistics on its way. A step was spread over `requests.rs`, `decide.rs` and `mod.rs`. Sections and a
shorter commit would both have had to change those files.

## The options

We built only the third. The others were ruled out by reading the code.

1. **One trait, `propose(&View) -> Option<Entry>`, and a list of parts.** A candidate is not a pure function: it also refuses
   hosts, starts clocks and asks for saves. And the parts' turns interleave. Recovery comes before the commit with a failed update,
   after a stop with a restore, and after the scheduler with the end of a pause. One turn for each part would have changed the
   protocol, with nothing but passing seeds to justify that.
2. **Folders, with the `impl Leader` blocks inside.** This was the first commit. It hides nothing, since a Rust module sees the
   private fields of its parents.
3. **A struct for each part, in layers.** A part gets a `View`, or a `Context` if it must tell hosts or ask the storage, and the
   lower parts that it needs as arguments. The order of the candidates is as it was, in four named stages.

`Leader` now has 12 fields, and `decide.rs` has 102 lines in place of 580. `imports.rs` forbids circles among the folders, which
also keeps a part from naming `Leader`. The price is about 1,150 more lines: structs, imports, and methods that only pass a call on.

These moves were needed to avoid circles:

- The votes are in the host table and not in `step`, because the detector and the transfers read them.
- The wait for hosts that launchers are starting is recovery's and not the job's, because an impasse needs it too.
- The storage has the hosts that an open proposal dismisses, because each look at the cluster needs them.

Not all state is private. Any part can change the timing statistics, what a host was last told, the built models and the storage,
because they come with the context.

## Summaries of groups

Between the last vote and its proposal, a commit visited every participant's session three times: for the outcome of its pass, for
an overflow, and for the longest pass. A `GroupSummary` now has the first two, and follows each report and vote. The third is
needed only if a group returns. The summary also says whether the group has been called to its rendezvous, which spares each poll a
scan. It is made anew when the group's version changes, and the simulator compares it with the sessions after every event.

The checkpoint manager's list of all hosts could not become a summary, because it holds each host's present silence. It is now built
only if the manager looks at it, which a step without a save and a poll between two passes do not.

These still grow with the hosts: the detector and the scheduler at each decision, the notices of each heartbeat, the manager's
passes, and in a commit the sums over each rank's outcome and, for a script, the search for untried processes.

## How it was checked

The move, the split and the summaries each gave the same `--messages` output on seeds 0 to 999, which is 7.8 GB, compared by a
checksum of each seed. Since the runs are the same, their instructions can be compared too. These are millions, by callgrind, on
seeds 0 to 7:

| | `wake` | `on_request` | `on_applied` | All of `Coordinator::handle` |
|---|--:|--:|--:|--:|
| Before | 461.2 | 13.9 | 3.1 | 875.5 |
| The split | 462.4 | 14.2 | 3.1 | 879.0 |
| With summaries | 464.6 | 14.4 | 3.2 | 880.2 |

So the split costs 0.4%, and in clusters this small the summaries gain nothing and cost another 0.1%. What they gain in a large
one has not been measured. We tried `spareline-bench control-plane` while the machine's load was 150 on 32 cores. At 8 groups of 512
it failed before and after the change, because hosts missed steps. At 4 groups the leader used 0.09 cores before and 0.12 after the
split, in one run each, and the summaries had no run. [On a quiet machine](what-the-five-rules-cost.md#drills-and-the-leader), with 4,608 hosts, it used 0.14 to 0.18 cores, and 0.15 to 0.18 before.
