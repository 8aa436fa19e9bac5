# A rewind exits 0 before the store knows of it

Ids: 9c8-K25. It was a known issue.

**How it showed.** `rewind` exited 0 with a warning while the store was unmounted. The job was killed, and `export --store` then gave the abandoned weights.

**Cause.** Without `--wait`, the command trusted the hosts of a live run to tell the store later.

**Fix.** Every rewind waits up to 20 s for the store's record, and otherwise exits 1. It says that the rewind is logged, and what is still missing.

**Tests.** `a_rewind_fails_until_the_store_has_recorded_it`. The case that first showed the bug demands that the rewind exits 0, so the fix takes its set-up away.

**Cost.** In an outage of the store the command takes 20 s, and fails although the run has gone back.

**Not taken.** A record in the store before the entry in the log would mark sound checkpoints as abandoned whenever the rewind is then refused, and no run could be rewound in an outage.
