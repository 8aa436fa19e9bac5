# The guide's skip of a large gradient never skips

Id: 9c8-user-2. The independent test of ported scripts showed it.

**How it showed.** The hook saw the norm 1 for a gradient of 9,006.

**Cause.** The guide did not say that `clip_norm` comes before the hook.

**Fix.** Its recipe clips in the hook, and passes no `clip_norm`.

**Test.** `SkipOfALargeGradient` in `test_recipes.py`.

**Cost.** None. A script that follows the old recipe must be changed.

**Rejected.** Clipping after the hooks would change working scripts in silence.
