# Launchers confirm a save that the store has lost

Ids: 9c8-operator-6. Found by the second independent test of the operator's tools.

**How it showed.** The store lost a held run's last checkpoint. The coordinators got SIGTERM first, and the launchers then exited 0.

**Cause.** The save before the coordinators go took the log's word for the store, and so did a launcher that had no leader left.

**Fix.** That save has a host look first, as a stop does, and uploads the checkpoint again. The launcher looks too before it exits 0.

**Tests.** `coordinators_that_go_first_see_to_it_that_the_store_still_has_the_last_step`.

**Cost.** If the store is down, the coordinators of a held and saved run now serve for `final_save_s`.
