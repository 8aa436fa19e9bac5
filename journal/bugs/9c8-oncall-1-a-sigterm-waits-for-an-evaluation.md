# A SIGTERM to `spareline run` waits for an evaluation

Ids: 9c8-oncall-1. It was found by the independent test of [another fix](9c8-user-10-an-evaluation-pages.md).

**How it showed.** In an evaluation of 90 s, the save came after 89 s instead of 6 s.

**Cause.** The stop goes on without a step that counts as stuck, and one that waits for an evaluation no longer did.

**Fix.** For a stop, the evaluation's time counts again.

**Tests.** `test_a_sigterm_saves_although_an_evaluation_goes_on`.

**Cost.** None.
