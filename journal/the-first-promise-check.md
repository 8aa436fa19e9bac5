# The first promise check

These are the verdicts at commit 51cc3b88, by the ids of [the list](../testing/promises/PROMISES.md).
They are those of 2027-01-02, from 104 runs of the checker (31 with PyTorch; 48,000 steps, 126,000 commands, 2,300 faults) and cases that are now
[tests](one-harness-for-the-python-tests.md#promises). The checker grew during those runs, and a run draws only some kinds of round, so the counts are no rates.

| Id | Verdict |
|---|---|
| B1 | held in 104 runs |
| B2 | held in 104 runs |
| B3 | BROKEN only as seen by `on_step` during a resync (promises-7); committed weights held in all 104 runs |
| B4 | held in 67 runs |
| B5 | held in 6 runs |
| B6 | held in 104 runs |
| B7 | BROKEN (promises-8, 11); 4 of 104 runs |
| B8 | held in 104 runs |
| B9 | held in 31 runs |
| B10 | held in 104 runs |
| B11 | held in 20 runs |
| B12 | BROKEN (promises-10); 7 of 104 runs |
| B13 | BROKEN by hand (promises-7); held in 104 runs |
| B14 | held in 50 runs |
| B15 | held in 20 runs |
| B16 | BROKEN by hand (promises-1, 4, 6, 12); no stale read in 104 runs |
| B17 | held in 49 runs |
| B18 | BROKEN (promises-1, 2, 3, 5); 15 of 104 runs. No commit was lost |
| D1 | held in 54 runs |
| D2 | held in 10 runs |
| D3 | held in 7 runs |
| D4 | held in 22 runs |
| D5 | held in 22 runs |
| D6 | held in 21 runs |
| D7 | held in 13 runs |
| D8 | held in 104 runs |
| D9 | held in 104 runs |
| D10 | held in 104 runs |
| D11 | held in 104 runs |
| D12 | held in 104 runs |
| D13 | held in 102 runs |
| D14 | held in 104 runs |
| D15 | held in 104 runs |
| D16 | held in 82 runs |
| D17 | held in 26 runs |
| D18 | held in 13 runs |
| D19 | held in 85 runs |
| D20 | held in 74 runs |
| D21 | held in 103 runs |
| D22 | BROKEN (promises-2, 3); 6 of 86 runs |
| D23 | held in 10 runs |
| D24 | BROKEN by hand (promises-12); held in 103 runs |
| D25 | held in 104 runs |
| D26 | held in 103 runs |
| D27 | held in 74 runs |
| D28 | BROKEN (promises-4); 3 of 74 runs. The last step was always saved |
| D29 | held in 53 runs; the known issue with long steps was not reproduced |
| D30 | held in 56 runs |
| D31 | held in 55 runs |
| D32 | held in 20 runs |
| D33 | held in 8 runs |
| D34 | held in 3 runs |
| D35 | held in 2 runs |
| D36 | held in 15 runs |
| D37 | not exercised |
| D38 | held in 76 runs |
| D39 | held in 76 runs |
| D40 | BROKEN (promises-2, 3); 6 of 85 runs |
| D41 | held in 53 runs |
| D42 | BROKEN (promises-2, 3, 5); 10 of 88 runs |
| D43 | BROKEN (promises-2, 3); 6 of 88 runs |
| D44 | held in 8 runs |
| D45 | held in 6 runs |
| D46 | held in 6 runs |
| D47 | held in 18 runs |
| D48 | held in 13 runs |
| D49 | held in 31 runs |
| D50 | BROKEN (promises-7); 3 of 31 runs |
| D51 | held in 31 runs |
| D52 | held in 31 runs |
| D53 | held in 4 runs |
| D54 | BROKEN (promises-9); 2 of 3 runs |
| D55 | BROKEN (promises-1); 1 of 3 runs |
| D56 | held in 3 runs |
| D57 | held in 31 runs |
| D58 | held in 31 runs |
| D59 | held in 31 runs |
| D60 | held in 4 runs |
| D61 | not exercised |
| D62 | not exercised |
| D63 | BROKEN by hand in one respect: a correct script was halted (promises-7); else not checked |
| D64 | held in 1 run |
| D65 | held in 4 runs |
| D66 | held in 2 runs |
| D67 | not exercised |
| D68 | not exercised |
| D75 | BROKEN (promises-6); 2 of 2 runs |
| D69 | held in 104 runs |
| D70 | held in 25 runs |
| D71 | held in 36 runs |
| D72 | held in 104 runs |
| D73 | not exercised |
| D74 | the demo passed, by hand; the rest was not checked |
