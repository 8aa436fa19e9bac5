# A restarted host trains a script that was edited meanwhile

Ids: known-5.

**How it showed.** The script's file was edited during a run, and one host was restarted. The groups then trained different losses, and the run exited 0.

**Cause.** Hosts compared their models and settings, but nothing of their code.

**Fix.** The log has a digest of each of the script's own modules, and a joiner that differs in one is refused while any host lives. Hosts need not import
the same modules. Once all are gone a job may bring new code, and a host that was only silent meanwhile must then start again.

**Tests.** `a_host_with_an_edited_script_is_refused_while_others_have_the_old_one`, `a_host_that_was_away_while_an_edited_script_took_over_must_restart`, and
`python/tests/test_restarts.py`.

**Cost.** After any edit, even of a comment, the run cannot replace a host until the file is put back or the job is started again. The refusal takes 8 s.

**Attack.** Two things broke. If all hosts crashed, or the only one, the launcher's new processes passed for a new job and trained the edited script. And a launcher
never started a refused host again, so putting the file back healed nothing. A machine's first warm host now records its modules for the life of its launcher, and later processes
must match them. The refusal is one that launchers retry. `test_a_crash_of_all_hosts_does_not_bring_in_an_edited_script` and the end of
`test_a_restarted_host_does_not_train_an_edited_script` show both. The cost is that new code always needs a new launcher.
