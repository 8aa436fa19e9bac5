# Bugs

This folder has the bugs that were found at commit 51cc3b88 or later. Each file is named after what went wrong, and has one bug or a few
related ones. It gives their ids, how they showed, the cause, the fix, the tests and what the fix cost. Most also say how the fix was attacked.
An id that begins with `9c8-` is of a bug that was found at commit 9c8651d9 or in the fixes after it.
The [known issues](../../docs/KNOWN-ISSUES.md) list the bugs that are still open. Their files say what was tried, or why no fix is possible.
[An earlier list](open-at-fcbdf770.md) has their ids, by which `git grep` finds their tests, and the failed seeds and test runs that are still unexplained.
[One page](the-promises-settled.md) says what became of each promise that the documents had contradicted or weakened.
