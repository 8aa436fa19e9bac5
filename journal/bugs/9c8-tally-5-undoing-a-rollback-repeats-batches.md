# Undoing a rollback repeats made-up batches

Ids: 9c8-tally-5. Found by the independent check of the clients' record.

**How it showed.** A group made up batches of a stream. After a rollback, and a rewind to the abandoned checkpoint, 20 of 360 samples were trained twice and 20 never.

**Cause.** The rewind marked one batch of each group in each revived step as spent, although such a step can have several. The loss at the end was 9c8-tally-2.

**Fix.** It marks all batches that the group went through in the step.

**Test.** `undoing_a_rollback_repeats_no_made_up_batch`.

**Cost.** None.
