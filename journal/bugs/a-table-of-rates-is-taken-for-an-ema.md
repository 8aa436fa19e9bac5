# A table of rates is taken for an EMA

Ids: 9c8-modes-8. Found by the test of the fix for 9c8-step-4, which caused it. No release had it.

**How it showed.** Beside any `on_step`, a scheduler with an array in its `state_dict` was refused.

**Cause.** Any tensor of more than one number counted as a possible average of the weights.

**Fix.** For an entry that is called a scheduler, only a tensor with a parameter's shape does. The guard around `on_step` still refuses a second step.

**Tests.** `test_a_table_of_rates_is_no_average`.

**Cost.** One with a table must still be listed if neither its key nor its class has "schedul" in its name.
