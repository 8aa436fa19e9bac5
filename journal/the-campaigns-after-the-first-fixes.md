# The campaigns after the first fixes

2027-01-02

About a hundred fixes had been written side by side, and the long checks had not run on them together. These runs shared 32 cores
with other work, at a load between 70 and 280.

| Check | Commit | Result |
|---|---|---|
| The simulator, `--seeds 71000000..71030000` | c04eb7fd | One of 30,000 failed: 71018088, in which [a drain never ends](bugs/a-last-copy-waits-for-a-host-that-stays.md). That is open. |
| The simulator, `--long-steps --seeds 72000000..72200000` | 6d3de617 | All 4,066 seeds with long steps passed. |
| The simulator, `--seeds 73000000..73030000` | 6d3de617 | All 30,000 passed. |
| The audit of `make test-outside`, with nodes from a debug build | 6d3de617 | 243 of 244 passed. The other showed [a mistake of the checker](bugs/the-audit-demands-a-sum-that-no-vote-waited-for.md). Four had stalls of 10 to 29 s after a blackout, which are leads. |
| The same with the mended checker | 6d3de617 | All 244 passed, with two leads. In both runs the nodes' build moved on to later commits partway, because `SPARELINE_PROGRAM` was set by mistake. |
| The same with release nodes, as CI runs it | 6d3de617 | All 244 passed without a lead. |
| `--test drill` and `--test by_hand`, three times each on four cores | 6d3de617 | One test failed once, because [a save gave up on a busy leader](bugs/a-save-gives-up-on-a-busy-leader.md). |
| The same, four more times | After that fix | All passed. |
| `deploy/tests`, three times, and its three tests on a real Slurm 22.05 once | After that fix | All passed. |

Before these, one drill had failed because [its fault came in the middle of a step](bugs/a-drill-strikes-in-the-middle-of-a-step.md).
