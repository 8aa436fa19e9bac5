# An object collective voids the check of collectives

Ids: 9c8-doors-2. Found by the independent test of the fix of 9c8-K36, which had caused it.

**How it showed.** A sharded step called `all_gather_object`. A `for` loop crashed in its warm-up. Under `run.train` the check of collectives was void,
so a script that divides by one group's tokens trained with only a warning.

**Cause.** The check multiplies each single number that is gathered, and so also an object's size. `pickle` ignores the extra bytes, but the MAC was read from their end.

**Fix.** The MAC and the object's length come first. Only the bytes that the MAC covers are unpickled.

**Test.** `test_objects_do_not_break_the_check_of_collectives`.

**Cost.** Eight more bytes for each object.
