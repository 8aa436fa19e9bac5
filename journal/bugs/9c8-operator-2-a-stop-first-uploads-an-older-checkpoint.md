# A pre-emption first uploads an older checkpoint

Ids: 9c8-operator-2. Found by the second independent test of the operator's tools.

**How it showed.** SIGTERM came during a periodic upload, and SIGKILL after the documented time. The store lacked the last step.

**Cause.** An upload that has begun was always finished, and pinned checkpoints came next.

**Fix.** Once a stop's last step is on the disks, its upload replaces any that still has shards to send.

**Tests.** `a_stop_uploads_its_last_step_before_an_older_one_that_is_under_way`.

**Cost.** A job that is killed before even one upload's time loses the older upload too.

**What stays.** A pin that the store lacks goes first. If the time allows one upload and the disks then go, no order saves both. The steps after a pin can be trained again, and the pin cannot.
