# A copy made of hard links wrote to the original's log

Ids: storage-a1.

**How it showed.** After `cp -al a b`, training on in `b` to step 9 also moved the log of `a` there. Asked for step 5, `a` trained nothing and
exited 0, and its log named the store of `b`.

**Cause.** A coordinator's log and a host's `log_id` are changed in place, and both folders had the same files. The check of a folder's place passed, because the copy had its own store.

**Fix.** A node that opens its folder replaces each file there that has other hard links with a copy of its own. Shards and manifests are never changed in place, and stay shared.

**Tests.** `a_copy_made_of_hard_links_leaves_the_originals_log_alone`.

**Cost.** The first start after such a copy writes the log once more, and is refused on a disk that has no room for it. The two folders share their locks, so only one runs at a time.
They also share the histories and the text logs, so an audit of either sees the lines of both.
