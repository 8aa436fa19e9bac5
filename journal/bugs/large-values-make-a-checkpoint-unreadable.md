# Large values make a checkpoint unreadable

Ids: storage-5.

**How it showed.** With 51 MB of `bytes` in `state`, a checkpoint was confirmed and verified, and neither a resume nor an export could read it.

**Cause.** Values that are no tensors were in the safetensors header, and the reader refuses a header over 100 MB.

**Fix.** Values of more than 8 MiB as JSON are a tensor of bytes in the shard, which the header names.

**Tests.** `ValuesThatFitInNoHeader` in `python/tests/test_state.py`.

**Cost.** None. Earlier shards load as before.

**Attack.** The code was read, and nothing was found.
