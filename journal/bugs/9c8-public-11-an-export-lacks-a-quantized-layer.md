# An export lacks a quantized layer

Ids: 9c8-public-11. Found by the independent test of other projects' bug reports.

**How it showed.** The export had only the head, and said nothing.

**Cause.** Packed weights are no parameters or buffers. Only the `state_dict` has them.

**Fix.** [Each shard's note](9c8-user-3-an-export-has-other-names.md) lists such entries, and the export names them.

**Tests.** `test_an_export_follows_the_state_dict`.

**Hosts that build other ones** trained different models in silence. Their digest is now compared like that of any unsaved tensor (`test_hosts_compare_packed_weights`), at the cost of one read at the start.

**What stays.** They are still in no checkpoint. A run that an earlier version began has no such digest until it has had `--new-settings`.
