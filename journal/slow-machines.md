# Slow machines are remembered

2027-01-01

**Problem.** PyTorch ran for ten minutes on ten virtual machines of unequal speed. Of 227 evictions, 205 were for
slowness: six machines took turns as victim and as replacement, and a run of eight groups averaged 5.9. Another run was down
to its quorum for slowness alone when a machine froze, so that one fault paused it for 8.4 s. In a drill, a slowdown of
all hosts at once evicted half of the groups. The leader asked whether a host was slow, and never whether an eviction would help.

| Option | Verdict |
|---|---|
| Never evict for slowness | Loses throughput: with steps of 1 s, those machines gave 7.3 batches a second without eviction, and 7.7 to 8.3 with it. |
| Longer quarantines | The swaps become rarer but never end, and the spare is still no faster. |
| Benchmark the spares | A warm-up pass mostly measures the compiler's cache, and a rank of a sharded model cannot compute alone. |
| **Remember in the log who was slow, and ask what an eviction gains** | Chosen. |

**The rules** are at the top of `leader/slowness.rs`. Three choices in them were not obvious.

- *Host or machine.* Our first version marked the whole machine at once. One throttled accelerator could then never be swapped for
  a spare beside it. Now a machine counts as slow from its second slow host on, which costs one more trial for each machine.
- *The gain is computed for all groups together.* Leaving one slow group out gains nothing while another as slow stays. The leader
  sorts the groups by their time, and takes out the prefix that gives the most batches a second, if the slack allows it.
- *Slack is counted in machines.* A machine with hosts in three groups takes all three out when it dies, so three groups above the quorum are kept.

The record's age is counted in committed steps, because the log has no clock and a new leader must not start from nothing.

**The price.** Two hosts that hang in one step of a small run look like a shared slowdown, and are waited for up to four
times as long as one.
