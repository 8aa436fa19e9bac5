# Ctrl-C leaves a held run unsaved

Ids: 9c8-ops-1. Found by the independent test of the operator's tools.

**How it showed.** After `hold --wait` at step 40 and one Ctrl-C, `spareline run` exited 130. The store had step 6. SIGTERM did the same to a job that had not yet trained.

**Cause.** The launcher chose by the run's state whether to stop it, and its early ways out never looked at what was saved.

**Fix.** Either signal stops any run that trains, is held, or has a step that is not saved. That may take a restore and a replay. Every early way out,
a second Ctrl-C included, first kills the hosts and then asks the leader. It exits 1 if the last step is not saved, or if no leader says that it is.

**Tests.** The last three in `crates/cli/tests/by_hand/run_signals.rs`.

**Cost.** Ctrl-C right after the restart of a killed job waits for the replay. A second one ends that wait.
