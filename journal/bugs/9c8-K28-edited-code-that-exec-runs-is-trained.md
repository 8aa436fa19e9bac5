# A replacement trains edited code that `exec` runs

Ids: 9c8-K28. Found by the audit of the known issues.

**How it showed.** After an edit of a file that the script runs by `exec` or `runpy`, or imports late by a computed name, a restarted worker trained the new code.

**Cause.** Only modules in `sys.modules` or in an `import` statement were compared.

**Fix.** An audit hook matches each text that is compiled and run with the `.py` files that were opened last. Such files count as modules, under their paths. A launcher's first worker also records the digests of the files beside the script, with which a later load is compared. Any text that `exec` gets cannot count, because generated code may name the host.

**Tests.** `test_edited_code_that_no_import_names_is_refused`.

**Cost.** One Python call for each audited event, which includes `id()`. The first worker of a machine looks at up to 3,000 files and folders.

**What stays.** A text that is not a whole `.py` file, and a late load without a launcher or on a machine that was launched after the edit.
