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

**Attack.** A second reader ran about 40 kinds of start, each with and without the launcher's `sitecustomize`, on Python 3.11 only. These passed: `-m`, a folder, a zip file, a shebang, a link,
an entry point, `os.chdir`, a new `sys.argv`, `-O`, `runpy`, cProfile, pdb, coverage, a BOM, CRLF, Latin-1, set constants, and all three start methods of `multiprocessing`.
The reader found [two faults, which are mended](pythons-cache-keeps-an-edit.md), and [an older bug](code-that-is-loaded-later-is-not-compared.md).

Without a launcher, `cp ...; exec python` is refused too, if a copied module is imported before `spareline`, because a process is as old as the shell that it replaced. So is a main module
with a constant NaN. With a launcher too, so is one that comes from a pipe, as with `python <(...)`, or that a profiler rewrites, as `kernprof -p` does. The hint names the remedies. A `sitecustomize` of another version than the package was only read: an older one watches nothing, and a newer one prints an error and goes on.

The new `write_script` was read, and weakens no test. The test of an edit that is taken back now waits for the refusal alone, since the return of any group would have ended its wait. A second reader found that as strict: it demands the same text, and a host that is let in makes the wait fail.
Another reader read that change and found it as strict. The assertion is the same, and the mark is set while the host is still held, so its refusal cannot be missed. A host that is let in still fails the test.
