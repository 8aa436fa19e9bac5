# A bucket's prefix is percent-encoded

Ids: 9c8-outside-7. Found by the independent test of the assumptions about other software.

**How it showed.** With `s3://lab/~alice/gpt`, all objects lay under `%7Ealice/gpt/`. A backup of the named prefix got nothing, and a store that was copied to such a prefix counted as empty.

**Cause.** The prefix went to the client as a string, which that encodes.

**Fix.** The prefix is parsed, and used as it is. If the encoded form differs, a process first lists that once, and stays there if it has any object. A listing that is forbidden counts as empty only if that of the named prefix works. Any other error is an outage.

**Tests.** `a_prefix_is_taken_as_it_is_unless_the_store_has_begun_under_its_encoded_form`. The forbidden listing has no test.

**Cost.** One request more for such a prefix. Its store keeps the encoded prefix until its objects are moved.

**Not taken.** Preferring the named prefix when both have objects would hide a run behind an older copy of it.
