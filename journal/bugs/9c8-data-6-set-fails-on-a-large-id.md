# A run from the store cannot resume with `--set`

Ids: 9c8-data-6. Found by the independent test of the data.

**How it showed.** "u64 value was too large", for every second earlier run.

**Cause.** The spec went through TOML, whose integers are signed, with the origin's id in it.

**Fix.** The origin stays outside.

**Tests.** `a_key_is_set_beside_an_origin_with_any_id`.

**Cost.** None.
