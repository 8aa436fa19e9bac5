# `--set` fails for a large seed, or a name of digits

**Found by** the last independent test of the operator's tools, as a lead.

**How it showed.** Every `--set` was refused in a run whose seed is 2^63 or more, and so was `--set name=2027`.

**Cause.** The spec passes through TOML's values, whose integers are signed. A value that looked like a number was taken for one.

**Fix.** The seed stays out of that table. A value that does not fit its key is tried as a string.

**Test.** `a_key_is_set_beside_any_seed_and_a_name_may_look_like_a_number`.
