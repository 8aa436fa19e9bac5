# A pre-empting stop waits for an evaluation

**Found by** the last independent test of the operator's tools.

**How it showed.** `stop --preempt` saved only after an evaluation of 45 s had ended. While any stop waited so, a SIGTERM to all processes saved nothing either. Slurm's time limit sends first the one and then the other.

**Cause.** The stop waited for the step in flight, and the leader looked for signals only if no stop had been asked for. [An earlier fix](9c8-oncall-1-a-sigterm-waits-for-an-evaluation.md) had covered only `spareline run`.

**Fix.** If the job is ending in either way, and the step has waited five seconds for the script's own code, the run stops without it, as it does after a SIGTERM alone.

**Test.** `test_a_stop_for_lack_of_time_saves_although_an_evaluation_goes_on`.

**Cost and limits.** The next job computes that step again.
