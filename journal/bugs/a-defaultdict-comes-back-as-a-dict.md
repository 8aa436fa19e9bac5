# A `defaultdict` comes back as a `dict`

Ids: state-a7. It is open.

**How it showed.** `on_step` put a `defaultdict` into `state`. After a change of host, the next missing key raised `KeyError` in an update. One that exists when the `Run` is built keeps its type.

**Cause.** `tree.encode` records no factory, and nothing is pickled.

**Fix.** None yet. To record the factory among the values would change the digests of earlier checkpoints, so it belongs in a shard's notes.

**Tests.** `test_a_defaultdict_in_the_state_reaches_a_new_host_as_one` in `python/tests/test_open_bugs.py` is expected to fail.
