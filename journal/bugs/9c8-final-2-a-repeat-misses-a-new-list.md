# A repeat of `on_step` misses a list that is assigned anew

Id: 9c8-final-2. The independent test of [the fix for lists](9c8-repeats-2-a-repeat-uses-up-the-next-milestone.md) found it.

**How it showed.** `on_step` had `due, *later = later` and `window = []`. After a fault, the repeated export had the mean of one step in place of five, the next export was missing, and the job exited 0.

**Cause.** Only changes within a list went back with the numbers, and not a variable that got another list.

**Fix.** Such a variable goes back too, if both lists, tuples or sets have only plain values.

**Test.** `test_a_deputy_has_a_list_that_is_assigned_anew`.

**Left.** A variable that gets another dict, array, or list of tensors does not go back.
