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
arrive within three steps or more, depending on its size. On a link that is too slow for that, the group returns only by a state
transfer, or with `partial_updates=True`.
