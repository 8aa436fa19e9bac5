# Three kinds of bucket

## The problem

Only `s3://` opened, so Azure had no object store at all. Google's S3 endpoint seemed to work, but it lacks `DeleteObjects`, which `object_store` uses even for one object.
Behind a proxy that refused that request, a bucket had 25 checkpoints where 2 were due, and a stop exited 0.

## Deleting

| Option | Requests for a checkpoint of 24,576 shards | Verdict |
|---|--:|---|
| Bulk deletes, and a setting to turn them off | 25 | The default loses money in silence, and the setting already existed. Nobody found it. |
| Bulk deletes, and single ones after an error | 25, or 24,577 | Services refuse with 400, 405 or 501, and so would need a list of errors, and a memory of the answer. |
| **Always one at a time** | 24,576 | One call of the library's, and the same path on every service. |

The price is time. At 10 requests in flight and 30 ms for each, such a checkpoint takes about 75 s to remove. That is an estimate, and no step waits for it.
A sweep that is cut off has removed the manifest first, and the next one goes on. Azure keeps the library's batches, since it has no other way to delete.

## What has run

| Scheme | Server | In |
|---|---|---|
| `s3://` | moto | `make test`. Its log must show no bulk delete. That test fails with the library's default. |
| `s3://` | MinIO, killed in the middle of an upload of 50 MB | `make test-stores` |
| `gs://` | moto, which answers the same XML requests and ignores the token | `make test` |
| `az://` | Azurite, with a shared key | `make test-stores` |

No cloud service has been tried, and neither has any way of getting credentials from an instance or a service account.

## Mistyped locations

Whatever had no `://` was a relative folder, so `store = ""` made the file's own folder the store, and the hint for `~/store` said to make a folder named `~`.
We considered expanding `~` and variables. But each node would expand them for itself, and they might then mean different places. They are refused instead.
