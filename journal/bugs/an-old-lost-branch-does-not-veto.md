# A branch that was lost long ago did not veto

Ids: known-26.

**How it showed.** By reading. Proof of a commit from over 256 terms ago counted as being in the log, whichever branch it was of.

**Cause.** A snapshot kept the ends of only its last 256 terms.

**Fix.** It keeps them all. What an earlier release has forgotten stays unknown.

**Tests.** `a_branch_that_was_lost_many_terms_ago_is_not_held` was an expected failure.

**Cost.** Each election adds up to 16 bytes to snapshots, to requests for votes and to the reports that coordinators exchange while they have no leader.
