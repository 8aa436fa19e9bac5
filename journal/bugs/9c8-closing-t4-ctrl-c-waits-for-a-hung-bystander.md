# Ctrl-C waits for a hung worker that has nothing to do

Id: 9c8-closing-t4. The independent test of the operator's tools found it. [An earlier fix](9c8-operator-22-ctrl-c-loses-the-code-after-the-loop.md) had caused it.

**How it showed.** In a run without an end, the main group had written its model and exited. `spareline run` still waited for another group's hung worker.

**Cause.** It waited for every worker.

**Fix.** It ends once the main group, and each other worker that has left its loop, has exited cleanly.

**Test.** `test_ctrl_c_waits_for_no_other_group_after_an_endless_loop`.

**Cost, and what stays.** Nothing.
