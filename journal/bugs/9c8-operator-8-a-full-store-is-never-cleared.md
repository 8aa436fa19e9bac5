# A failing upload keeps a full store from being cleared

Ids: 9c8-operator-8. Found by the second independent test of the operator's tools.

**How it showed.** A bucket with a quota filled up. No checkpoint reached it again, although retention could have deleted one.

**Cause.** Retention waits for a scrub, and an upload cancelled the scrub's reads for as long as it had shards to send.

**Fix.** An upload that the store has refused for three seconds loses its precedence, and takes turns with those reads.

**Tests.** `a_full_store_is_scrubbed_and_swept_although_an_upload_waits`.

**Cost.** After an outage, one round of reads may come before the upload.

**Tried.** Counting the three seconds for each checkpoint anew failed in a run that saves every second.
