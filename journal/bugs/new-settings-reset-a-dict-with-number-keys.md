# New settings reset a dict with numbers for keys

Ids: 9c8-ops-11. Found by the independent test of the operator's tools.

**How it showed.** One weight in a table by task number was changed, and all counts in that table began anew.

**Cause.** `merge` went only into lists, and dicts with strings for keys.

**Fix.** It goes into every mapping and tuple.

**Tests.** `test_a_new_number_leaves_the_others_in_its_container`.

**Cost.** None. A list of another length is still replaced as a whole.
