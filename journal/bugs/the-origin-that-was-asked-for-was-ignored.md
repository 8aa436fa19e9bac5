# `--from-store` and `--from-step` were ignored

Ids: storage-8.

**How it showed.** A run started from another checkpoint than its flags named, or from random weights, with status 0: if its folder was there from a failed attempt, or if one coordinator lacked the flag.

**Cause.** A recorded origin was preferred without a comparison, and `init` did not compare the coordinators.

**Fix.** `FromStore::check` refuses flags that cannot mean the recorded origin, for `spareline run` and for a coordinator. A log without an origin refuses `--from-store`. `init` refuses coordinators whose origins differ.

**Tests.** `flags_that_ask_for_another_origin_are_refused`.

**Cost.** A coordinator's answer to `init` has one more field. A corrected flag needs a new folder.
