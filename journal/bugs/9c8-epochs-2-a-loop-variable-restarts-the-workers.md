# A loop variable restarts the loader's workers

Ids: 9c8-epochs-2. Found by the independent test of the fixes for epochs and loaders.

**How it showed.** A dataset returned `{"x": ...}`, and the loop assigned a global `x`. 30 steps started 64 workers.

**Cause.** The search took every attribute name and string in the dataset's code for a global variable.

**Fix.** It follows only the globals that the code loads.

**Tests.** `test_a_variable_with_the_name_of_a_key_or_an_attribute_restarts_no_workers`.
