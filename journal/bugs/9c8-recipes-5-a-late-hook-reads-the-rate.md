# A late start of an epoch reads another rate

Ids: 9c8-recipes-5. Found by the independent test of the clients and connectors.

**How it showed.** A hook that tied a value to the rate, or computed a list from the weights, halted each resume.

**Cause.** A late process took over the first one's values only after a read of the weights, and never a list.

**Fix.** It also does if the hook names the rate or the count of tokens. Short lists are noted and taken over, but never refused, since one may be a process's own history.

**Test.** `test_a_value_from_the_rate_is_taken_over`, `test_a_list_from_the_weights_is_taken_over`.

**Cost, and what stays.** A value from a buffer is still refused. To take over always would hide a callback without a saved state until the next epoch.
