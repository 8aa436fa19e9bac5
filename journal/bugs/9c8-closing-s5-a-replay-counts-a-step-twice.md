# A replay of two steps counts one twice

Id: 9c8-closing-s5. The independent test of the clients and connectors found it.

**How it showed.** With `stored_sums = "off"` and a power cut two steps after a checkpoint, a callback counted 21 passes in 20 steps.

**Cause.** Whether the records had replaced a count was told by the object's identity, and equal small integers are one object.

**Fix.** While the records may be loaded, such a count is an instance of a subclass of `int`.

**Test.** `test_loaded_counts_get_the_pass_only_if_they_lack_it`.

**Cost, and what stays.** Nothing.
