# A hold erases an outage from the goodput

Ids: 9c8-user-9. It was found by the independent test of being on call.

**How it showed.** 20 s without workers cost nothing once the run had been held and resumed.

**Cause.** The timeline dropped a whole gap between two commits if a part of it was held. So did a stop and a halt.

**Fix.** Whatever stops the clock first settles the stall.

**Tests.** `an_outage_is_lost_until_a_hold_or_a_stop`.

**Cost.** None.

**What stays.** A wait with no logged cause that ends in a hold is not counted, since only a commit says whether it was an evaluation.
