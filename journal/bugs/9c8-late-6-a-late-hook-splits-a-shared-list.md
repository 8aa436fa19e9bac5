# A late start of an epoch splits a shared list

Ids: 9c8-late-6. Found by the independent test of the fixes.

**How it showed.** A callback wrote into a list that the model held too. After a resume, the model missed later epochs' values, and a weight ended at 39 in place of 255.

**Cause.** The fix of 9c8-recipes-5 gave each owner a copy of its own.

**Fix.** Owners of one list get one list.

**Test.** `test_a_list_that_is_taken_over_stays_shared`.

**Cost, and what stays.** A holder outside the model, the callbacks and the script's globals keeps the old list.
