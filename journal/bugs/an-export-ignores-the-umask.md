# An export ignores the umask

Ids: security-11, storage-14.

**How it showed.** Under umask 077 an export had mode 0644 (`export-mode`).

**Cause.** The mode was set outright.

**Fix.** The file is created with mode 0666, from which the umask takes.

**Tests.** `test_a_run_on_one_machine_is_closed_to_strangers`.

**Cost.** None.

**Attack.** The original case passes, and the test fails without the fix. Nothing else was tried.
