# A move of the store is dropped, and saves are confirmed in the old one

Ids: 9c8-tools-1 and 9c8-ledger-6. Found by the independent tests of the operator's tools and of the core.

**How it showed.** The new volume was mounted, or its bucket answered, just after the coordinators had started. `save --durable`, `pin` and `stop --wait`
then exited 0, while the store that every file named got nothing. So did a store that was added to a run without one.

**Cause.** After any error in looking at the new store, a coordinator kept the old one and never looked again. That was meant for a coordinator that cannot see the store.

**Fix.** A coordinator starts only with the store that the run will use. It refuses a new location until it finds the run there, and a store for a run that began without one.

**Test.** `a_store_that_the_run_would_not_use_is_refused`. It replaces one row of `no_copy_gets_the_store_of_a_folder_that_it_descends_from`, which demanded the bug.
`a_store_that_only_the_hosts_see_stops_a_leader_whose_log_is_behind` hid the store from its coordinators by a missing location, and now gives them none.

**Cost.** The first start after a move needs the store to answer. Later ones do not.

**Left.** A store that was added under an earlier version is in `place.json` already, and is still ignored.
