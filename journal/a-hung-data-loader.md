# A hung data loader

2027-01-01

**Problem.** A batch that loaded slowly once got its host evicted, and then every host that was given
the same batch. So data loading became a phase of its own, with a limit of five minutes. Reading the
limits of the third promise afterwards showed the price: one host with a hung file system now stalled
every group for those five minutes, although the promise is 30 s.

| Option | Verdict |
|---|---|
| Lower `load_batch_s` to 15 s | Not built. A loader that is slow everywhere, as when its workers start, would have its batches skipped. |
| Evict the group after `late_max_s`, and wait in full the second time | Not built. A host whose loader always hangs would still stall the run, only later. |
| **Evict the group after `late_max_s`, and let the host keep the batch** | Chosen. |

The short limit applies only once another host has finished the step. The evicted host keeps its
slot and goes on loading. It keeps the batch, or the fact that loading it raised, so its group is not
late a second time. A batch that raised is then [tried on another group](try-it-elsewhere.md).

That check, and a replay, still wait for up to `load_batch_s`, because the step cannot go on without
that very batch. The simulator has no data loader, so only the detector's table and one run of real
processes test this:

    pytest python/tests/test_bad_data.py -k data_loader
