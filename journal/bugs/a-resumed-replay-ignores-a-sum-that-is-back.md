# A resumed replay ignored a stored sum that was back

Ids: restores-a1.

**How it showed.** In a simulator seed, the first step of a replay was the last committed one, and the holders of its sum were away. The run halted. It halted again after `resume`, although they were back.

**Cause.** The log said that the step was to be computed again, and only a restore cleared that. A run that had halted before its first replayed step needed no new restore.

**Fix.** The end of a job clears that mark for the step in flight, and the leader's wait for the sum begins anew.

**Tests.** `a_replay_that_halts_at_its_first_step_uses_the_sum_once_it_is_back`.

**Cost.** None.

**Attack.** A second reader only read it. The mark is cleared by the log, so a change of leader does not bring it back, and a new leader begins its own wait.
