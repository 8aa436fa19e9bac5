# The second stop of a held run ignores the store

Ids: 9c8-tools-2. Found by the independent test of the operator's tools.

**How it showed.** After `hold`, `stop`, new workers and an emptied store, a second `stop --wait` exited 0. After an outage of the store, each further stop gave up its upload in 0.3 s.

**Cause.** The leader forgot when a stop had begun only once the run was no longer held. A hold outlasts a stop, so the next one counted as the same: it had looked at the store already, and its time was up.

**Fix.** The leader forgets a stop when the run ends, and whenever it is not stopping. That also covers a finished run that is reopened, and a stop that a new job takes back.

**Tests.** `the_second_stop_of_a_held_run_looks_at_the_store_too`.

**Cost.** None.
