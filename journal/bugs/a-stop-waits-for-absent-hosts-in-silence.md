# A stop waits for absent hosts in silence

It was a known issue, since the fix of [9c8-K8](9c8-K8-a-stop-ends-before-workers-join.md).

**How it showed.** With its workers dead and its last step unsaved, a run took `final_save_s` to stop, and nothing said why.

**Fix.** `stop` says that it waits if too few hosts are alive for a quorum, and names `--now`.

**Test.** `a_stop_that_waits_for_absent_hosts_says_so`.

**Cost and limits.** One more request. The command does not say so of hosts that die after it.
