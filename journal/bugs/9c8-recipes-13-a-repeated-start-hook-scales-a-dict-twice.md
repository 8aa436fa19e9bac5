# A repeated start hook scales a module's dict twice

Ids: 9c8-recipes-13. Found by the independent test of the clients and connectors.

**How it showed.** One kill of the main process halted the run.

**Cause.** Attributes were put back, but not their contents.

**Fix.** The numbers in the modules' lists and dicts are put back too.

**Test.** `test_a_modules_dict_and_list_are_scaled_once`.

**Cost, and what stays.** Writes into nested containers stay, and still halt the run if training reads them.
