# A broadcast of equal objects is refused

Id: 79c-hooks-25. Found by the independent test of the trainers' hooks.

**How it showed.** A Lightning script that broadcast a list of paths in `setup` had worked, and was now refused at its start.

**Cause.** Rank zero's value goes into a note, which takes only plain values.

**Fix.** For any other, the note has a digest of its pickle. A process whose own value has that digest goes on, and any other is refused.

**Left.** Equal objects may differ in their pickles, as sets of strings do. They are still refused.

**Test.** `test_a_broadcast_takes_any_object_that_all_processes_have`.

**Cost.** None.
