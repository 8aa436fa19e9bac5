# An export hides converted entries

**Found by** the independent test of the operator's tools.

**How it showed.** An export had the raw values of a weight that the model's hooks permute, and did not say so.

**Cause.** An entry was taken for the tensor of the same name, even if it was another tensor.

**Fix.** Shards note such entries, and `export` names them. Values are not compared, because a weight that begins as zeros equals its permutation.

**Test.** `test_an_export_follows_the_state_dict` in `python/tests/test_export.py`.

**Cost and limits.** The file still has the raw values, since an export runs none of the model's code. A hook that only copies is named too. Older checkpoints have no such note.

**Considered, and not built.** A shard could hold the converted values too. Only the script's `state_dict` gives them, and a snapshot runs on another thread. So the script would have to call it after every update, or wait for every save and resync.
Under FSDP2 such a hook may also communicate, which a rank that saves alone cannot do.
