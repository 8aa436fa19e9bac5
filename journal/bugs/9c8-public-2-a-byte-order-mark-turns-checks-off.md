# A byte order mark turns the checks of the source off

Ids: 9c8-public-2. Found by the independent test that restaged other projects' bugs.

**How it showed.** A script that scales its rate by `WORLD_SIZE` is refused. Saved with a byte order mark, or as Latin-1, it trained at half of DDP's rate and exited 0.

**Cause.** The source was read as plain UTF-8, and three checks each suppressed the error that followed.

**Fix.** `script.py` decodes a source as Python's importer does, and parses it for those checks. It warns once, on the launcher's terminal too, of a file that it cannot read or parse.

**Tests.** `test_a_source_is_read_in_any_encoding_that_python_runs` and `test_a_source_that_cannot_be_read_is_named`.

**Cost.** None.
