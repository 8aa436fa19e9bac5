# A lone group that is cut off cannot be saved

Ids: stalls-e5.

**How it showed.** In the simulator, a lone group was [cut off from all other hosts](a-cut-off-group-outlasts-a-late-one.md) and trained on for ten minutes. The log blamed every host that tried to join, and no warning named the lone one.
A stop then ended after 440 steps without any checkpoint, although the group could reach the store.

**Cause.** The store stood in for the second copy only if no live host could be asked for one. Here one host after another was asked, and failed.

**Fix.** In a stop, a copy that fails is not tried again once the save has lasted as long as a stop waits for a host that is away. The store is then the second node, under the same rules as when the others have left.
The status names a lone group's host that a returning host cannot reach, and says what to do.

**Tests.** `a_lone_group_that_is_cut_off_is_named_and_a_stop_saves_its_state_in_the_store`.

**Cost.** Such a stop takes over a minute. Without a store it still ends unsaved.

**Attack.** By its author: in 20 staged stops with groups of one host or two, the store got the last step also if the leader or the lone host restarted meanwhile.
With the store down, the disks got their second copy once the cut healed, and no checkpoint was listed if it did not.

A second reader staged five stops with older checkpoints on the disks, and found nothing. With the store down, the log listed the saves with one holder, but they did not count as complete, and both older checkpoints stayed.
So it was after a change of leader, and after a resume. When the lone host then lost its disk, the run restored an older checkpoint, replayed and saved its last step. With a sound store, the older ones were retired and the store had both new ones.
By reading, the history records such a checkpoint only once the store has it, or a second disk.
