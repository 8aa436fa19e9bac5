# Signals that come long after the coordinators' save nothing

Ids: 9c8-K4. It was a known issue, and the independent record of clients' requests showed it again.

**How it showed.** The launchers got SIGTERM 12 s after the coordinators. Step 38 had committed, and the store had step 6.

**Cause.** A coordinator that the majority needs [guessed after 8 s](../pre-emption.md) that it was only being restarted, and went without a save.

**Fix.** It no longer has to guess. Two seconds after its signal it tells the leader, which holds the run at its last commit and saves it. The coordinator stays for that save,
until it has stood still for `final_save_s`. The hold lapses two seconds after the last such word, so hosts that get no signal keep their state and go on under the next leader.
A launcher that finds no leader after its own signal exits 0 if it last saw the run held and saved.

A stop in place of the hold would have turned each restart of a lone coordinator into the end of the job. A longer wait only moves the limit.

**Tests.** `test_signals_that_come_after_the_coordinators_have_gone_find_the_run_saved`. `coordinators_whose_hosts_get_no_signal_go_and_do_not_stop_the_run` shows that the hold lapses.

**Cost.** A restart of a coordinator without which there is no majority pauses training for about 8 s and a step more. A rolling restart of three or five costs nothing. The log has a new entry.
