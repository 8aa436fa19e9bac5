# A host trains an edit that was taken back while it started

Ids: lead-f1.

**How it showed.** `test_a_restarted_host_does_not_train_an_edited_script` failed once in CI. A restarted host was let in with the edited loss, and only
the comparison of gradients stopped the run before a commit.

**Cause.** A host read its script's files at `import spareline` or when it joined, which can be minutes after Python has loaded them. The test put the
file back in between, so the host ran the edit and showed the digest of the original. An edit just after a launch had the opposite effect.

**Fix.** A script is known by the text that was loaded. The launcher's `sitecustomize`, or else `import spareline`, has Python's source loader keep
that text. The main module is also compiled again and compared with the code that runs. A process is refused if that differs, if a module that was
loaded before anybody watched has been written since the process began, or if a module that the warm-up imports is not what the host had announced.

**Tests.** `test_an_edit_that_is_taken_back_while_a_host_starts_is_not_trained` and
`test_without_a_launcher_a_script_is_known_by_what_it_runs_or_refused`. The test that showed it is unchanged, except that its helper now
replaces the file in one step.

**Cost.** Each of the script's own files is read twice more. Without a launcher, a process that writes one of its modules and imports it before
`import spareline` is refused.

**Attack.** Only by its author.
