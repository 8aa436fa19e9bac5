# A learning rate from tomlkit halts the run

Id: 9c8-repeats-3. The independent test of the changes to `on_step` showed it. No release had it.

**How it showed.** The first update raised `AttributeError` on every host.

**Cause.** A load gave the number its class back, without the attributes that its methods need.

**Fix.** Only enums and values without attributes keep their class. Any other becomes plain, as before.

**Test.** `test_a_number_with_attributes_is_not_rebuilt_without_them` in `test_hooks_that_borrow.py`.

**Cost.** None.
