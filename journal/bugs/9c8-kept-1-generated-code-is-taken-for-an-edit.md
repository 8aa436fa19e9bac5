# Generated code is taken for an edit

Ids: 9c8-kept-1. Found by the independent test of the fixes for scripts.

**How it showed.** A script that wrote `kernel.py` anew for another length, and ran it, restarted its workers again and again.

**Cause.** Since 9c8-K28 every file beside the script that `exec` runs or a pass loads is compared.

**Fix.** A file is left out if `exec` runs it after the process has opened it for writing, or if it is new to the process and was written during the batch that loads it.

**Tests.** `test_a_file_that_the_script_generates_is_no_edit`.

**Cost.** A process misses an edit of a file that it first loaded after the warm-up, if that comes during a batch that loads it.
