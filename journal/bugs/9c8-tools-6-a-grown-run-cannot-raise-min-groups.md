# A grown run cannot raise `min_groups`

Ids: 9c8-tools-6. It was found by the independent test of the operator's tools.

**How it showed.** A run began with one group and was resized to three. Its coordinators refused `min_groups = 2`.

**Cause.** A configuration keeps the number of groups that the run began with, and is checked before the log is read.

**Fix.** Each coordinator notes the size after a resize in its folder, and the check uses that. One without the note asks the others.

**Tests.** `a_grown_run_may_need_more_groups_than_it_began_with`.

**Cost.** One small file. A run that an earlier version has resized must be started once before `min_groups` is raised.
