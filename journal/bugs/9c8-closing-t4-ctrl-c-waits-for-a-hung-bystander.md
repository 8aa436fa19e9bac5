# Ctrl-C waits for a hung worker that has nothing to do

Id: 9c8-closing-t4. The independent test of the operator's tools found it. [An earlier fix](9c8-operator-22-ctrl-c-loses-the-code-after-the-loop.md) had caused it.

**How it showed.** In a run without an end, the main group had written its model and exited. `spareline run` still waited for another group's hung worker.

**Cause.** It waited for every worker.

**Still open.** `closing_t4` shows it. The step is saved, and a second Ctrl-C ends the job.

**What failed.** The job ended once the main group had exited cleanly. The independent test of that fix (9c8-closing-w2) saw it kill a healthy group that was still evaluating, and exit 130 although another had raised. That is worse, so it was undone. A fix must kill only workers that are neither evaluating nor at work, and still ask for the verdict.
