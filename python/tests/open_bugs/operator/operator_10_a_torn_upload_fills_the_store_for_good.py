"""After a crash in the middle of an upload, a store with a quota never takes another checkpoint.

Promise: faults, among them a crash in mid-save, "cost minutes, never hours" (the brief).

The run keeps two checkpoints, and the idle bucket has room for three, which is enough without the crash.
A sweep leaves the torn upload alone until a later one has succeeded, for which there is no room.

The next job runs on other machines, so it cannot finish that upload.

--control    the crash comes between two uploads
"""

from operator_lab import CONTROL, Bucket, Cluster, main, need, wait

SHARDS = 2


def case(lab):
    bucket = Bucket(lab)

    def shards():
        return sum(it.endswith(".safetensors") for it in bucket.names())

    def quota(method, path):
        if method == "PUT" and ".safetensors" in path and shards() >= 3 * SHARDS:
            return 507

    bucket.gate.fault = quota
    run = Cluster(
        lab,
        coordinators=1,
        step_ms=100,
        store="s3://lab/run",
        parameters=250_000,
        store_mbit=8,
        checkpoint_every_steps=0,
    )
    run.begin()
    run.start("h0", "h1")
    for _ in range(2):
        run.save("--durable")
    run.save()
    need(wait(lambda: shards() == 2 * SHARDS + 1), "the upload did not begin")
    if CONTROL:
        need(wait(lambda: shards() == 2 * SHARDS), "the upload did not end")
    run.kill("h0", "h1", "c0")

    run.start("c0", "h2", "h3")
    run.train()
    status, text = run.cli("checkpoint", "save", "--durable", "--timeout-s=30")
    if status != 0:
        torn = {int(it.split("step-")[1][:12]) for it in bucket.names() if "step-" in it} - set(
            bucket.steps()
        )
        return f"the store has {bucket.steps()} and the torn uploads {sorted(torn)}, and the save fails: {text[:200]}"


main(case)
