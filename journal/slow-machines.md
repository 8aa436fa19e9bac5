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

**The rules** are at the top of `leader/hosts/slowness.rs`. Three choices in them were not obvious.

- *Host or machine.* Our first version marked the whole machine at once. One throttled accelerator could then never be swapped for
  a spare beside it. Now a machine counts as slow from its second slow host on, which costs one more trial for each machine.
- *The gain is computed for all groups together.* Leaving one slow group out gains nothing while another as slow stays. The leader
  sorts the groups by their time, and takes out the prefix that gives the most batches a second, if the slack allows it.
- *Slack is counted in machines.* A machine with hosts in three groups takes all three out when it dies, so three groups above the quorum are kept.

The record's age is counted in committed steps, because the log has no clock and a new leader must not start from nothing.

**Measured.** Real processes ran the simulated workload for ten minutes, so the unequal speeds are staged sleeps, and not
PyTorch's. Each pair ran side by side, once. The first three rows are `spareline drill scenarios/unequal.toml` on a virtual machine with
8 AMD EPYC cores, with new seeds. The others ran on an overloaded 32-core server, without that file's kills and with one more slow host.
Evictions are counted in periods of two minutes.

| Spares | `min_groups` of 8 | Batches a second, at e478ea6 | Now | Evictions, at e478ea6 | Now |
|---|--:|--:|--:|---|---|
| Only slow ones | 1 | 6.1 | 11.0 | 39, 29, 28, 27, 28 | 27, 2, 3, 6, 2 |
| Only slow ones | 4 | 7.7 | 11.1 | 36, 19, 23, 16, 24 | 23, 0, 5, 2, 1 |
| Only slow ones | 6 | 5.9 | 9.9 | 38, 26, 28, 26, 28 | 12, 7, 0, 1, 0 |
| None | 1 | 7.2 | 8.9 | 18, 12, 6, 18, 6 | 20, 1, 1, 0, 1 |
| Enough fast ones | 4 | 18.1 | 18.0 | 7, 0, 0, 0, 0 | 9, 0, 0, 0, 0 |
| The same, no borrowing | 4 | 17.3 | 18.0 | 20, 0, 0, 0, 0 | 9, 0, 0, 0, 0 |
| The same, no borrowing | 6 | 7.0 | 18.0 | 22, 18, 18, 18, 18 | 4, 0, 0, 0, 0 |

The late evictions are trials of machines that might have recovered. In the third row, 7 steps had only the quorum, all within 6 s of
a kill or of the slowdown's start. Before, 339 of 542 did.

**With PyTorch.** `experiments/separate_machines/unequal.sh` trains `examples/gpt.py` in 8 groups with `min_groups` 4, on ten VMs of one core.
Busy loops make two of the groups and both spares three times as slow, and one group half as slow again. The VMs also differed by
themselves, by up to 1.75 times in a matrix product. Each version ran once for ten minutes, one after the other on the same VMs.

| | Batches a second | Evictions in periods of two minutes | Steps with only the quorum |
|---|--:|---|--:|
| e478ea6 | 12.0 | 48, 37, 37, 32, 32 | 356 of 1,373 |
| Now | 13.6 | 26, 12, 5, 10, 1 | 1 of 1,507 |

The evictions thin out but do not end, since slow machines are tried again. Seven of the 54 hit two machines without a busy loop, and
nine a third, which was the slowest by itself.

**A wrong bound.** At first a shared slowdown was waited for up to `late_max`, 20 s. The simulator found, in one of about 400,000 seeds,
that a pass of 15 s then lengthens the next deadline, and a hang stalls the run for 31 s. The bound is now half of `late_max`.

**The price.** Two hosts that hang in one step of a small run look like a shared slowdown, and are waited for up to four
times as long as one.

**The last to finish.** At first only groups that were still computing counted as sharing a slowdown. As they finished one by one, the last two were late alone,
and were evicted if the leader happened to look in those milliseconds. The test passed until an unrelated change moved the leader's polls. A group
now counts for the usual margin after it has finished.
