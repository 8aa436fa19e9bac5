# Bugs

This folder has one file for each bug that was found at commit 51cc3b88 or later, named after what went wrong. A file gives
the bug's ids, how it showed, its cause, the fix, the test that shows it, what the fix cost, and how the fix was attacked.
The [known issues](../../docs/KNOWN-ISSUES.md) list the bugs that are still open.
