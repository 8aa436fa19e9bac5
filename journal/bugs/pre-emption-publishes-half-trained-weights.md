# A pre-emption publishes half-trained weights

Ids: 9c8-K24. It was a known issue, and the independent record of clients' requests showed it again.

**How it showed.** A script without `steps`, which ends by `run.stop()` at step 1,000, wrote its final model after a SIGTERM at step 10, and exited 0.

**Cause.** A host could not tell why the run had stopped, and a script without an end took [any stop](a-stop-counts-as-finished.md) for its end.

**Fix.** The log notes whether a stop began because the job was ending, and hosts hear that with the final state. `spareline run` after SIGTERM, and the Slurm script
before its time limit, gave an operator's stop. They now give `stop --preempt`. A host's own signal would not have been enough to go by, since in those two cases it has none.

**Tests.** `python/tests/test_signals.py`.

**Cost.** A command, an entry and a field more. A script that relied on SIGTERM to get past its loop needs `spareline stop`.
