# Retention overtakes a listing, and an old pin passes for the newest checkpoint

Ids: 9c8-tools-3. Found by the independent test of the operator's tools.

**How it showed.** Beside a live run, one request of `export --store` took two checkpoint intervals. The command exported an old pinned checkpoint, and exited 0.

**Cause.** It listed the store once, and took a checkpoint that had been removed since for an unfinished upload.

**Fix.** If the newest listed step has no manifest, the search lists the store again, until it finds that step or a later one, or the listing stays the same. It fails if the newest step has gone without a successor.

**Tests.** `a_listing_that_retention_overtakes_finds_the_newer_checkpoint`.

**Cost.** One more listing while an upload is under way.
