# An enum in the state becomes a string

Ids: 9c8-step-18. Found by the independent test of the loop.

**How it showed.** After the warm-up a `StrEnum` in `state` was a `str`, so each `is` failed. The rate never decayed, and the run exited 0.

**Cause.** JSON writes a subclass of `str`, `int` or `float` as its base.

**Fix.** Each shard notes the classes of all such values and keys, wherever they are in the state, and its reader gives them back. A new setting takes the class of the value that it replaces.

**Tests.** `Enums` in `test_plain_pytorch.py`.

**Cost.** One more walk over the plain values for each snapshot. A checkpoint of an earlier version has no such note, so each of its values takes the class that the script has in that place. One in a place that only training creates stays plain.

**Not taken.** A new kind of node in `tree.encode` would have changed the digests and the settings of stopped runs.
