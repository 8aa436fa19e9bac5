# One odd file name disables a folder store

Ids: 9c8-public-5. Found by restaging other projects' public bug reports.

**How it showed.** With a file in the run's folder whose name is not UTF-8, or has a control character, `export` and `verify` failed, and no checkpoint reached the store.

**Cause.** The listing of `LocalFileSystem` fails as a whole on one entry that it cannot name.

**Fix.** [The new listing](an-io-error-hides-the-newest-checkpoint.md) passes over names that are not ours.

**Tests.** `foreign_names_and_links_are_passed_over`.

**Cost.** None.

**What is left.** A bucket is still listed by the library. A key with a control character under the run's prefix has not been tried.
