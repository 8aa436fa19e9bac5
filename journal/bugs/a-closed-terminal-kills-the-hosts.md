# A closed or full stderr crashes the launcher, which kills its hosts

Ids: DATA-17, security-5.

**How it showed.** Under `spareline run ... 2>&1 | tee log`, Ctrl-C also ended `tee`. The launcher panicked at its next line, and nothing was saved.

**Cause.** The standard `eprintln!` panics when its write fails.

**Fix.** The command's crate has a macro of that name which ignores the error, so no later message can bring the bug back.

**Tests.** `test_a_terminal_that_is_full_ends_nothing`.

**Cost.** None.

**Attack.** The test and the case `closed-pipe` pass. A full disk under the logs is another matter: see [its page](a-full-log-disk-fails-a-sound-job.md).
