# A refused rewind blocks an upgrade

**Found by** the independent test of the operator's tools.

**How it showed.** A mistyped `--rewind-to` left a stopped run without `stopped.cbor`.

**Cause.** The job returned the error at once, which killed the coordinators.

**Fix.** It ends them first.

**Test.** `test_a_refused_rewind_leaves_what_an_upgrade_needs` in `python/tests/test_restarts.py`.

**Cost and limits.** None.
