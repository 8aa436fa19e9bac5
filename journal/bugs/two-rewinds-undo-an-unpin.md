# Two rewinds undo an unpin

Ids: soaks-f10.

**How it showed.** It was found by reading [the pin of an overtaken save](a-rewind-takes-a-checkpoints-pin.md). The test stages the log's entries, and no real run has met the case.
Step 4 is pinned as the first checkpoint after a multiple, and unpinned. The run is rewound to 2 and then to 4. Step 4 is saved again, and is pinned again. Nothing is lost, and another unpin ends it.

**Cause.** The first rewind sets the latest automatic pin back to 2, and the second does not move it forward. A checkpoint that is not abandoned is considered for a pin each time that it is completed.

**Fix.** A checkpoint remembers that an operator has unpinned it, and gets no automatic pin after that. Pinning only at the first listing would end it too. But a checkpoint that the second rewind
has made count again may never have had its pin. A stopped run from before has no such mark, and keeps the pins that it had.

**Tests.** `a_second_save_after_two_rewinds_does_not_undo_an_unpin`.
