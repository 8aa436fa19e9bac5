# The first epoch's rate is not logged

Ids: 9c8-everyday-6. Found by the independent test of everyday scripts.

**How it showed.** Without any fault, `metrics.csv` lacked the first row of `LearningRateMonitor("epoch")`.

**Cause.** The first epoch begins in the warm-up. At the first step the main process reopens its loggers, which dropped the rows that they had not written.

**Fix.** The loggers save after that hook.

**Test.** `test_what_the_first_epochs_start_logs_is_kept`.

**Cost.** None.
