# One faulty machine halts a replay, or changes it

Ids: 9c8-K45, 9c8-K33, 9c8-K85. Found by the audit of the known issues.

**How it showed.** One machine's wrong gradient in a recomputed step halted the run in the script's name. Far back, where the log had dropped a step's passes, exact kernels were taken at their word, and noisy ones were rolled back even with the right bits.

**Cause.** Nobody else computed a batch that differed from the log, and fingerprints went with the digests.

**Fix.** `review/replayed.rs` has another group or a spare compute it, and the log decides between the two. A wrong sign keeps the norm, so it also tries whether the step's hash is right without one group's results. The log keeps 32 bits of that hash for every step.

**Tests.** `one_faulty_machine_does_not_halt_a_replay` and `a_replay_from_far_back_applies_no_step_on_the_hosts_word`.

**Cost.** Four bytes of the run state for each step. A changed script is found a pass later, or in a lone group after a spare's resync.

**What stays.** Steps whose passes an earlier release has dropped are still left to the later digests. A lone group asks a spare only if a logged norm differs. A wrong update far back shows only in the next step's gradient, after `on_step` has seen it.
