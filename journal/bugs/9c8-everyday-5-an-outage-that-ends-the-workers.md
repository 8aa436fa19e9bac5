# An outage that ends the workers ends the job

Ids: 9c8-everyday-5. Found by the independent test of everyday scripts. The fix of 9c8-review-1 had missed it.

**How it showed.** The data went away, and the workers died with it, as those do that map its files. The new ones failed where the script lists the files. After a minute the launcher exited 1.

**Cause.** The launcher learned of an outage only from the leader, or from a warm-up that could not load its batch.

**Fix.** A process that an `OSError` ends reports the same. As before, that counts only for a worker that has warmed up once, and only until the next step.

**Test.** The `listing` case of `test_a_job_outlasts_an_outage_in_which_all_workers_restart`.

**Cost.** A paused job whose set-up lacks any other file now waits for it too.

**What is left.** A set-up that raises another error, that a library such as Hydra turns into an exit, or that fails before `import spareline`.
