# A blank hides a coordinator

**Found by** the last independent test of the operator's tools.

**How it showed.** With `--coordinators "a:1, b:2"`, commands worked only while the first coordinator ran.

**Cause.** The blank stayed in the address, and names are looked up only at each dial.

**Fix.** Blanks around an entry are dropped. A host with a blank or a slash in it is refused.

**Test.** `an_address_loses_its_blanks_or_is_refused`.

**Cost and limits.** None.
