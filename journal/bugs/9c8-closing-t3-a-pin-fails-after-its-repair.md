# A pin fails after its checkpoint is repaired

Id: 9c8-closing-t3. The independent test of the operator's tools found it.

**How it showed.** `checkpoint pin` found the only copy damaged. After a repair by hand, `verify` passed and a rewind worked, but `pin` still exited 1. The pin itself held.

**Cause.** Only an upload takes the label away, and a copy that has it is not read again.

**Still open.** No fix was tried. A pin could read such a copy, and log it as durable if it passes. `closing_t3` shows it.
