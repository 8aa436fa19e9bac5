# An evaluation keeps a drain's group out of a step

Ids: 9c8-K92. Found by the simulator's seed 2078639.

**How it showed.** A replacement's first step followed an evaluation of 8 s, with passes of 18 s. The step went on without its group.

**Cause.** The evaluation was charged to the 30 s for failures, so the check of the new process no longer fitted. The checker was right: an evaluation that makes progress is no failure.

**Fix.** The time in which the script's declared code makes progress in a step's first round does not count when the leader asks whether another pass fits. A hang and a repeat still do.

**Tests.** `an_evaluation_before_a_replacements_first_step_does_not_keep_its_group_out`.

**Cost.** Such a step takes the second pass that a step without an evaluation takes.
