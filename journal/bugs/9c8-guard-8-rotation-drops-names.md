# A rotation drops the page's names

Ids: 9c8-guard-8. Found by the independent test of the guards.

**How it showed.** From the second stage on, curl refused the page under its `--page-name`.

**Cause.** The new set was made from the flag alone, and the later stages ignored the flag.

**Fix.** Without the flag, the new set has the names of the old certificate. A later stage refuses a name that the new set lacks.

**Test.** `a_rotation_keeps_the_files_access_and_the_pages_names`.

**Cost.** The library `x509-parser`.
