# Statistics that the script has all-reduced count twice

Ids: counts-1. Found by the independent test of the fix of 9c8-step-21.

**How it showed.** Two context-parallel ranks all-reduced their count of tokens, as they had to while only the first counted. The commit had 16 of 8 tokens.

**Cause.** Ranks with the same parameters and different losses were added up, whatever they had done with their numbers.

**Fix.** If they reduce integers, or a few floats that are no gradient, in the first pass, the warm-up asks for `context_parallel`.

**Tests.** `test_counting.py`.

**Cost.** Such ranks must also be named if they reduce a number only to scale the loss.

**What stays.** A script that reduces only in its evaluation or in later steps, that gathers its numbers, or that reduces over 16 floats at once, still has them added up again.
