# `on_step` sees a half-copied model

Ids: promises-7.

**How it showed.** On a host that was resyncing, `on_step` saw tensors that still had their initial values. With an assertion against
divergence, each joining host died, and the group never returned.

**Cause.** A resync in chunks applies the committed steps to the chunks that it has. That update called `on_step` and the optimizer's
hooks as any other does.

**Fix.** Such an update leaves them out. If they only look, the resync ends as before. If they would have changed the state, its digest
is wrong, and the next attempt gets the state in one piece. `Run(partial_updates=True)` says that they read no weights. The three
trainers pass it unless the script has hooked into the update, so they still resync in chunks.

**Tests.** `test_the_scripts_callbacks_see_no_half_copied_model`.

**Cost.** If `on_step` changes the state in every step, a resync that spans a commit takes a second attempt. The whole state must then
arrive within three steps or more, depending on its size. On a link that is too slow for that, it takes a third. If `on_step` changes the
state by what it reads from the weights, the group then returns only by a state transfer or with `partial_updates=True`, and a warning says so.

**Attack.** The test fails without the fix. But the fix kept out a group whose `on_step` only steps a scheduler, as the documents offer.
With 12 MB of state and large packets limited to 7 Mbit/s, the chunks always failed their digest, and the one piece was always too late. The group was still out after 170 s.
Now a further attempt in chunks runs the callbacks, and ends each call where it first uses a weight or an optimizer's state
(`training/half_copied.py`). That group was back after 43 s. `test_a_second_resync_in_chunks_runs_the_callbacks_until_they_reach_for_a_weight`
fails without this. An optimizer's own `step` still runs on the partial model, because a resync in chunks cannot do without it.
