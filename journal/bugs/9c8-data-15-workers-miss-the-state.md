# A loader's workers miss changes to `state`

Ids: 9c8-data-15. Found by the independent test of the data.

**How it showed.** With `num_workers=2`, a curriculum stayed at its first stage.

**Cause.** The workers were forked once. A stream's dataset was copied with the `state` that it held.

**Fix.** The search that guards the trainers' data now watches a plain loader's too, and the workers start anew after a change. A stream's copy shares the objects of `state`.

**Tests.** `test_workers_see_what_an_update_does_to_the_state`, `test_a_stream_sees_what_updates_do_to_the_state`.

**Cost.** Up to 512 values are read before each batch. One that changes in every step restarts the workers each time, until `host_local` names it. A warning says so.
