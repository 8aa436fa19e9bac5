# A stop's save waited behind older shards

Ids: known-19.

**How it showed.** On slow links, with SIGTERMs some time apart, the run stopped without a checkpoint of its last step.

**Cause.** The first SIGTERM had that host's shards copied to hosts that were about to leave too. The last save queued behind those copies until `final_save_s` ran out.

**Fix.** While a stop waits for a save, copies of other steps are cancelled and none is ordered. That includes repairs. No host is dismissed during a stop, so its disk stays in the run.

**Tests.** `a_stop_by_signals_saves_although_the_signals_come_apart` was an expected failure.

**Cost.** An older shard that lacks a second copy may get it only in the next job.

**Attack.** With eight other gaps between the signals, and a leader that lost its power up to 24 s after the last, each run saved its last step.
