# A rewind takes the pin of a checkpoint that is being saved

Ids: promise-f1, cases-f1.

**How it showed.** In seed 5000 of the promise check's family `losses`, with `pin_checkpoint_every_steps = 60`, an operator rewound the run while step 1380 was being saved.
That checkpoint was listed as abandoned and without a pin, and expired a second later (D23). Had its save ended a moment sooner, it would have been kept, as 1320 was. The first checkpoint after the rewind was pinned as it should be.

**Cause.** A checkpoint was either marked as abandoned or considered for a pin, but never both.

**Fix.** An abandoned checkpoint is pinned when it is first listed, if a multiple lies between the checkpoint before it and its own step. The first checkpoint after the rewind is pinned as before.

**Tests.** `a_save_that_a_rewind_has_overtaken_is_pinned_if_it_is_the_first_after_a_multiple` fails without the fix.

**Cost.** The store keeps that checkpoint until it is unpinned. No entry of the log has changed, but the same entries now give one pin more. If an earlier build met this case, let the checkpoint expire, and has taken no snapshot since,
this build lists that checkpoint as pinned although its files are gone. `spareline checkpoint unpin` ends that.

**Attack.** A checkpoint with one copy is completed a second time when it gets its second, which must not undo an operator's unpin. `the_second_copy_of_an_abandoned_checkpoint_does_not_pin_it_again` runs that case.
A second reader found another way to undo one (cases-f1). A step whose files are lost is saved again, and a rewind may overtake that save too. Other files are listed under a new log entry, which the fix took for the first listing.
The rule now asks whether the catalog had the step before. `a_second_save_that_a_rewind_has_overtaken_does_not_undo_an_unpin` failed without that. It stages the log's entries, and no real run has met the case.
A third reader only read that change, and found no regression. It affects only abandoned checkpoints and removes no pin, and a save that takes the place of a diverged checkpoint still counts as new.

The rest was only read. The upload, retention and a stop treat the new pin like that of a save that ended just before the rewind. With two rewinds in a row, or a checkpoint before that is itself abandoned, the first checkpoint after a multiple still has its pin.
A checkpoint may be pinned without need, which loses nothing. That happens to an abandoned one if the checkpoint before has expired. It also happens, as it did before this fix, to an unpinned one that a second rewind has made count again, if it gets its second copy or is saved again before a later one is pinned. That is [still open](two-rewinds-undo-an-unpin.md).
