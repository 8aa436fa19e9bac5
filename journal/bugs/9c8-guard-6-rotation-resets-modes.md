# A rotation locks nodes out of their own credentials

Ids: 9c8-guard-6. Found by the independent test of the guards.

**How it showed.** Root rotated files that a coordinator read through its group. The coordinator went on obeying the old key.

**Cause.** Each file was replaced by one of mode 0600 that belonged to the caller.

**Fix.** The new file gets the old one's owner, group, mode and ACL before it takes its name. If the caller may not give it those, the call fails.

**Test.** `a_rotation_keeps_the_files_access_and_the_pages_names`.

**Cost.** None. A node that cannot read its files for another reason still says so only in its log.
