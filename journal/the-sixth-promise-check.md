# The sixth promise check

Since ddc3bae7 the replay, the search for copies, silence and swaps, the place of copies and the end of a job have changed. Someone who wrote none of that ran the [checker](../testing/promises/README.md),
a second load with power cuts below the page cache, and fresh simulator seeds. Five runs at a time shared five cores, beside all of CI, on a machine whose load was 100 to 220.

No run gave a wrong answer, or lost a committed step outside a rollback that the documents allow. One run lost the work after a step, which is now a known issue. B12 is still broken with three coordinators (promises-10).
The other findings were the checkers' mistakes. The product was not changed.

**Most of this ran at 58874fdd:** 50 of 67 invocations. Thirteen ran on later commits, and four at 3798010e. **Nothing ran on a later commit**, so the last fixes to drains, to the eviction of a main group, to second copies and to `min_groups` are not covered.

## What ran

| Check | Seeds | Size | Findings |
|---|---|---|---|
| `check.py`, by the last digit | 8000 to 8012 | | None |
| Each of its 16 other families | From 8000: seven of `restores`, four each of `losses` and `machines`, and one to three of the others | | Four runs, below |
| FSDP2 with native process groups | 8016, 8026 | | None |
| `short.py`, twice | Its own | | Only promises-10 |
| All of the above | 58 runs | 12,353 steps, 47,364 commands, 892 faults; 111 of 121 rows | |
| The second load: accumulation, streams, hung disks, torn pages | 9 runs, of which 7 with zones and a slow machine | 836 steps, 182 faults, 9 power cuts (5 with lost disks), 11 pre-emptions (6 onto new machines), 9 swaps that faults struck | Two runs, below |
| Its six cases of earlier bugs in pre-emption, disk space and a late export | Once each, without their variants | | None |
| The simulator | 7001000000000 to 7001000013999 | 14,000 seeds | One, below |
| The simulator with two or three sites or pods, by a patch that was not kept | 7002000000000 to 7002000001999 | 2,000 seeds | One, below |

Of the simulator's plain seeds, the first 9,000 ran at 58874fdd and the last 3,000 at 3798010e. The case of the late export ran the Python of 2d68a914 on the Rust of 58874fdd, by mistake.

The second load is not in the repository. Its longest recovery took 45 s. Its one rollback followed a power cut that lost disks, and kept the durable step.

## The findings

| Run | Promise | What the record shows | Verdict |
|---|---|---|---|
| `mistakes` 8000 | D68 | `on_step` raised EIO in three starts, over 42 s. The run gave that step's work up, trained on once the error had gone, and the job exited 1 and named the step. | The documented limit of three tries, but the status had said that the run tries again. It is in KNOWN-ISSUES.md, and the check is unchanged. Not run on ddc3bae7, which has the same limit. |
| `relays` 8000, `machines` 8002 | D42, D43 | After a SIGTERM the run held itself, as DEPLOYMENT.md says. The judge took that for an operator's hold that had outlasted `resume`. | The checker's mistake, corrected |
| `cordons` 8002 | D94 | The run had been resized to five groups on five hosts. `cordon --wait` waited 90 s for a spare, and the status said so. | The checker's mistake: that round assumes a spare. **Not corrected.** |
| Seeds 7001000001969 and, with zones, 7002000001562 | A needless blame | A lone group made up another group's bad batch, and the leader tried it on a spare. The checker allowed that trial only for the group's own batch. | The checker's mistake, corrected. The first seed passes on ddc3bae7, where it takes another course. |
| The second load, twice | Equal copies of a sum | It compared whole files, and since 36502c30 each has its disk's own serial. The first guess, a torn file, did not fit the second run. | The load's mistake. It now compares the blocks and their checksums, and both seeds held when they were run again. |

## Changes to the checkers

**Read by someone who did not write them.** D85 now excuses a step's missing work only if a status has named that step, and B7 gives a bad batch eight steps and 30 s where it had no limit. Both are strictly tighter.
In a doctored record, D85 failed for a step that no status named or whose neighbour was named, and held for either way of naming it. `--self-test` caught all 13 of its forgeries.

**Written in this check, and not yet read by anyone else:**

- A status in which the run holds itself is no reading of the operator's hold. It breaks D43 unless a SIGTERM has come since the run last settled. The two kept records then held.
  With the signals taken out of one, it breaks D43, and with the hold relabelled as an operator's, D42 and D43.
- The simulator allows a trial on a spare if a lone group's step makes up a batch that fails. Both seeds then passed. This has no test: by 3798010e the first seed takes ddc3bae7's course again, and no longer meets the case.

## GUARANTEES.md

Since ddc3bae7 only its lines on silence have changed. They promise more, and the limits in the code match them. Between 32029722 and ddc3bae7 it gained four limits:

- Under `"trailing"`, a step whose gradient no disk takes makes a power cut redo more than the last step.
- A shard that a stop saves from memory may have its only lasting copy in the store.
- Checksums protect a gradient only once its bucket is final.
- The warm-up's checks run once for the run, so some changes can hide behind an earlier verdict.

## What this does not show

- Rows D82, D87, D88, D95, D97 and D99 to D103 were not exercised.
- No real run had over five groups. So the replay's trees were shallow, and the narrower search for copies in a large run was not reached. Nothing here aimed at the wait for a domain.
- `check.py` and the simulator's random seeds have no zones, and those seeds have no slow first packets.
- Nothing ran on a GPU or its model, on a bucket, or under torchtitan or Megatron.

## The two excuses, read again

A second reader found both new excuses too wide. The simulator's now needs one of the lone group's own hosts, and a third reader found that sound.
The judge's now needs a SIGTERM for a coordinator, or for as many workers as there are groups. **That is still wider than the manual**, which promises the hold only before a majority of the coordinators or a rank's last copy goes.
It would miss a needless hold after one coordinator's signal. It can also object to a rightful hold while a group is out.

## After the last fix

At 51afbfe2, 6,000 more seeds from 7001000014000 passed. Of eight runs of `check.py`, seven held, and one met the known pause of three coordinators (promises-10). The zones' load test was not repeated.
