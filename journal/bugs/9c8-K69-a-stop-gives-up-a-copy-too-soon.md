# A stop gives up a second copy that a host could take

Ids: 9c8-K69. It was a known issue. Seed 2023840 of the simulator, 9c8-K87, showed it.

**How it showed.** A save began while gradients filled a narrow link, and a stop followed. Its checkpoint was listed with one host and the store, although the other host was sound.

**Cause.** A stop does without a copy that has failed once. This one had timed out because of the gradients, which no longer flowed.

**Fix.** Only a copy that was ordered during the stop counts.

**Tests.** That seed, in `races_that_only_seeds_have_shown`.

**Cost.** A stop of a group that is cut off tries one more copy first.

**Tried.** Not counting a copy that the leader had cancelled as slow did not help the seed. It would also fail a stop whose copy takes over half of `final_save_s`, which the store now saves. So that case still ends with one host and the store.
