# Turning stored sums off rolls back durable steps

Ids: 9c8-core-6. Found by the independent test of the core.

**How it showed.** After a power cut the job was started with `stored_sums = "off"`. Every sum was on the disks, and the run rolled back to its checkpoint.

**Cause.** The setting forbade loading as well as writing.

**Fix.** A replay loads any sum that the log lists.

**Tests.** `a_run_that_no_longer_stores_sums_loads_those_that_it_has`.

**Cost.** None.
