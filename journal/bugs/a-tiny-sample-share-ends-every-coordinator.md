# A tiny sample share ends every coordinator

Ids: security-8.

**How it showed.** With `checks.sample_share = 1e-20` each leader panicked once a group had returned, also after the setting was corrected (`tiny-sample-share`).

**Cause.** The interval saturated, the log kept how early a sample had been, and the two were added.

**Fix.** The sum saturates, and an early sample puts the next off by at most four of the present intervals.

**Tests.** `a_tiny_share_neither_overflows_nor_outlasts_its_correction`.

**Cost.** None.

**Attack.** The original case passes, and the test fails without the fix. Nothing else was tried.
