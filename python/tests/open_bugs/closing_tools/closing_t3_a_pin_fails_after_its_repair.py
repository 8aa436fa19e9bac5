"""`pin` keeps saying that a checkpoint cannot be read after the repair that it has asked for.

Promise: CHECKPOINTS.md, `pin` has workers read the store's copy, and exits 1 if the only copy is bad.
Cause: `advance_reads` in checkpointing/confirming_reads.rs drops the read of a copy that is labelled
as incomplete, and nothing else takes that label off. `is_unreadable` in checkpoint/pin.rs repeats it.
In the control, the copy is repaired before any pin has read it.
"""

from closing_lab import CONTROL, Cluster, main, need, wait


def flip(path):
    data = bytearray(path.read_bytes())
    data[-1] ^= 1
    path.write_bytes(data)


def case(lab):
    keys = {"store": "store", "checkpoint_every_steps": 0, "keep_last_checkpoints": 3}
    run = Cluster(lab, coordinators=1, **keys)
    run.begin()
    run.start("h0", "h1")
    for _ in range(3):
        lab.until_step(run.config, run.status().get("step", 0) + 2)
        run.ok("checkpoint", "save", "--durable")
    oldest = min(lab.dir.glob("store/*/step-*"))
    step = int(oldest.name.removeprefix("step-"))
    need(wait(lambda: not any(lab.dir.glob(f"run/h*/shards/*/step-{step}.*"))), "disks keep it")
    flip(shard := next(oldest.glob("*.safetensors")))
    if not CONTROL:
        need(run.cli("checkpoint", "pin", step)[0] == 1, "the damage was not found")
    flip(shard)
    run.ok("checkpoint", "verify", "--step", step)
    status, text = run.cli("checkpoint", "pin", step)
    return status and f"`verify` finds it sound, but `pin` exits {status}: {text.splitlines()[1]}"


main(case)
