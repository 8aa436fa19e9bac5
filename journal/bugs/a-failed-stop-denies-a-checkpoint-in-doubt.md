# A failed stop denies a checkpoint that is only in doubt

Ids: sec-f13.

**How it showed.** Two jobs stored steps 5 and 9, and a third could not read the store. Its error said that the newest checkpoint there was of step 5, though step 9 was whole.

**Cause.** A checkpoint that cannot be confirmed stops counting as durable until it is uploaded again, so that no stop relies on it. That is right. But the sentence gave the newest that still counts as the newest that exists.

**Fix.** The sentence says that it does not count checkpoints that are in doubt.

**Tests.** `test_a_umask_of_000_writes_nothing_through_a_link_to_such_a_run` checks the sentence.

**Cost.** None.

**Attack.** Only by its author.
