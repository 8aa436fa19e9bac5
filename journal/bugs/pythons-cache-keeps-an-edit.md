# Python's cache keeps an edit that was taken back

Ids: noise-f2.

**How it showed.** In an attack on [the fix for such edits](an-edit-that-is-taken-back-is-trained.md), a module was rewritten with the same size and time. The process ran the old code, and showed the digest of the new text.
That fix also refused, at every start, a main module that nobody had written, if it had a constant NaN or ran with `python -x`. And `get_code(fullname=...)` raised.

**Cause.** Python trusts cached bytecode if the file has the same size and its time is in the same second. That is so after a quick edit, and in builds that fix all times. And code that differs from the compiled text was always taken for an edit.

**Fix.** The kept text is compiled, unless the bytecode was written at least a second after the file's last change. A main module that the launcher's `sitecustomize` has read is compared only if it was written since the process began.

**Tests.** `test_an_edit_that_is_taken_back_does_not_live_on_in_pythons_cache` and `test_a_script_that_nobody_has_written_is_not_refused_for_its_code`.

**Cost.** Modules outside `site-packages` and `dist-packages` are compiled at each start if their bytecode was copied with them, as in a container image.

**Attack.** Its author ran the same kinds of start again. A second reader only read it, and found no correct script that it refuses: compiling the kept text is what Python does without a cache.
Without a launcher, a module that is imported before `spareline` can still come from stale bytecode.
