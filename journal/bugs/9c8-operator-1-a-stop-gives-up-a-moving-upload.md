# A stop gives up an upload whose bytes are flowing

Ids: 9c8-operator-1. Found by the second independent test of the operator's tools.

**How it showed.** If one shard took longer than `final_save_s` to upload, no stop or pre-emption ever saved.

**Cause.** Only a whole shard counted as progress.

**Fix.** A host reports how far a long upload has got, at most once a second. Getting further than any attempt at that shard is progress, for the leader and for the launchers. In a stop such an upload also outlasts its deadline.

**Tests.** `a_long_upload_reports_its_progress` and `a_stop_waits_for_one_long_upload_while_its_bytes_flow`.

**Cost.** A new field in the inventory. The write of a shard and its copy to a second host still count only when they end.
