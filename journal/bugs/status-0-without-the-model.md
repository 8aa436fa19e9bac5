# A job exits 0 without its model, and never saves it

Ids: DATA-2, scripts-4, known-4, known-31, DATA-4, DATA-6, DATA-12, DATA-16, DATA-21, titan-6, gradients-10, and the first READ item about the launchers.

**How it showed.** When the main process was killed in its last evaluation or in its save, the launchers exited 0 with no file or a torn
one. After a save that raised, the same command exited 0 and saved nothing. A trainer kept the abandoned model after a rewind, saved in
several processes at once, or waited for ever for a frozen one. A launcher killed the save itself when another host crashed or a history
was missing, and exited 0 when its last request for the status got no answer. A rank whose mate had died stayed in NCCL.

**Cause.** Nothing recorded whether the code after the loop had finished. Launchers guessed from exit signals and history files, and
unsharded trainers had a lock file of their own. Only a host that had applied the last step itself could run that code.

**Fix.** The log has a record of each clean end, in `run_state/epilogue.rs`, which names the main group's hosts. Their launchers report how
they exit, and every launcher stays until the record is settled and takes its status from it. To run the code again, a launcher reopens the
run at its last step, where nothing can commit. A restored state with the logged digest counts as final. Launchers do that by themselves
after a kill, twice at most, and when they start on a finished run that is no success. `machine/ending.rs` kills a host only if it lacks the
last step, its group has lost a rank, it stays stopped by a signal, or it has not left its loop within `user_code_s`. The lock file is gone.
Under Hugging Face and Lightning the last step's checkpoint is often the only model that is saved. So their records say whether that step's
evaluation and save have finished, and the next main process makes up for them if not.

We did not keep other groups waiting to take over. That would be a second mechanism, which a run of one group and a second job cannot use.
A launcher that falls silent is not replaced automatically, because its hosts may only be cut off from the coordinators, and still be saving.

**Tests.** `python/tests/test_ending.py`, the test of a struck export in `test_torchtitan.py`, and `run_state/tests/epilogue.rs`.
`make test-ending` has every moment and fault for a plain script, `run.stop()`, FSDP2 and each trainer.

**Cost.** The protocol and the log have changed. A trainer's takeover needs a restart and a restore, where it took seconds, and after the
loss of the main group's whole machine it needs the command again. All machines stay until the save has ended. Each launcher asks for the
status once a second, and less often beyond 500 hosts. A launcher that hears no leader for 60 s after its hosts have ended exits 1.

**Attack.** A sharded main group was spread over two launchers, of which one was frozen. When the other rank was killed, the run was reopened
although the first was still saving (ENDING-a4). The leader now allows another try only once every host of the main group is known to have ended.
When the saver was killed and its mate's failed collective was reported first, the status was 1 in place of a retry (ENDING-a5). Such an error no longer
counts as the script's, and is held back for 10 s so that the cause can arrive. Both tests in `test_ending.py` failed before.
`spareline run` now gives up after 60 s without a leader once its hosts have ended, as `launch` does; that has no test.
A retry [waited for `min_groups`](a-retry-of-the-save-waits-for-ever.md) without a limit.
Nine of the fix's own tests were run on the code before it, and all failed there: those of pre-emption, shells, a full terminal, an early exit, stops and a save that raises.
