# New settings that were put off are never taken

Ids: none. The fix that gave every command a place in the log caused it, and the case of titan-4 showed it.

**How it showed.** After a blackout, `spareline run --new-settings` exited with 1 and "the leader has just changed".

**Cause.** A new leader puts that command off until it knows that no host is alive, and the client repeats it. That refusal was logged as the command's outcome, so every copy got it again.

**Fix.** A command that is put off is answered without an entry.

**Tests.** `test_a_run_that_was_killed_takes_new_settings`.

**Cost.** None.
