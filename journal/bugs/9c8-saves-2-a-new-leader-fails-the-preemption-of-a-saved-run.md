# A new leader fails the pre-emption of a saved run

Ids: 9c8-saves-2. Found by the independent test of the change that confirms a checkpoint only by its live copies, which caused it.

**How it showed.** A held and saved run had no store. Its leader changed between the SIGTERMs of its two hosts. The second host waited out `final_save_s`, and the run ended as a failure with a durable step of 0.

**Cause.** Only the old leader knew that the first host had left on a signal.

**Fix.** The log shows it too: a host that was dismissed since the run last ended, and was not drained, has had one.

**Tests.** `a_new_leader_counts_that_host_too`.

**Cost.** None.
