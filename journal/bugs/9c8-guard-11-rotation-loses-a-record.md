# A rotation loses a rank's record of set-up

Ids: 9c8-guard-11. Found by the independent test of the guards.

**How it showed.** A rank was killed in the second stage and again after the third. Its healthy mate then had to start over.

**Cause.** The record's copies were sealed with the old key, and a process of the second stage never saved them again.

**Fix.** Since 9c8-K36 the store admits only workers, so records are not sealed, and depend on no key.

**Test.** `a_rotation_closes_the_connections_of_the_old_key_and_no_others` covers the connections that carry a record. The code that lost it is gone.

**Cost.** None.
