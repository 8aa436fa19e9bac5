# `--from-store` misses a setting with "param" in its name

Ids: 9c8-public-10. Found by the independent test of other projects' bug reports.

**How it showed.** Adafactor got another `scale_parameter`. The new run was not refused, and its updates were five times as large.

**Cause.** Every key with "param" in it was taken for a list of parameters.

**Fix.** Only a list or a dict is. Other such values are compared through the initial values, which every checkpoint has.

**Tests.** `test_a_run_from_the_store_notices_another_setting_with_param_in_its_name`.

**Cost.** None.

**Not taken.** As named settings they would have made stopped runs ask for `--new-settings`.
