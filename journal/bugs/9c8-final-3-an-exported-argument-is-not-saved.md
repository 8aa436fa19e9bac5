# An `ExportableState`'s arguments are not saved

Id: 9c8-final-3. The independent test of the last fixes found it.

**How it showed.** A callback's `state()` had its count under `args`. After a stop it ended at 16 in place of 40, without a warning.

**Cause.** Only `attributes` were saved. The plain trainer restores both, by building the callback anew.

**Fix.** An argument is saved too if it is a number or a string, and a method other than the constructor assigns it. Any other stays a setting, which the next job may change.

**Test.** `test_a_count_among_an_exportable_states_arguments_is_saved`.

**Left.** A list among the arguments is not saved. Nor are the arguments of a callback with a hook in the commit, whose state is in the digests of stored runs.
