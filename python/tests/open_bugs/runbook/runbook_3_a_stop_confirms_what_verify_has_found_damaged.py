"""`save --durable` and `stop --wait` confirm a copy in the store that `verify` has just found damaged.

Promise: D24 (`stop --wait` fails unless the last step has reached every tier), D18 (the store survives the loss of all
disks), and `checkpoint verify --help` (in a live run, a copy "that is damaged is made again").
Trigger: one bit of the held run's checkpoint changes in the store. The operator follows "Old checkpoints" in the runbook,
and then stops the run. The control cuts the file short, which the same commands repair.
Expected: the disks' two sound copies are uploaded again, or the commands fail.
Got: both exit 0, and no command repairs the copy. Once the workers' machines are gone, so is that step.
Cause: `verify` reads the store in its own process and tells no leader (crates/cli/src/commands/checkpoint/verify.rs),
and `Store::confirm` compares only sizes (crates/store/src/durable/store.rs).
Variant `--pin`: the checkpoint is pinned after `verify`, and the run trains on. The disks delete their sound copies.
"""

from runbook_lab import *


def case(lab):
    cluster = Cluster(lab, store="store", checkpoint_every_steps=0)
    cluster.begin()
    cluster.start("h0", "h1")
    cluster.train()
    cluster.ok("hold", "--wait")
    step = cluster.ok("checkpoint", "save", "--durable")
    file = next(lab.dir.glob("store/*/step-*/*.safetensors"))
    data = file.read_bytes()
    file.write_bytes(data[:-1] + (b"" if CONTROL else bytes([data[-1] ^ 1])))
    need(cluster.cli("checkpoint", "verify")[0] == 1, "verify has found nothing")

    codes = [cluster.cli("checkpoint", "save", "--durable", "--timeout-s=15")[0]]
    if "--pin" in sys.argv:
        codes.append(cluster.cli("checkpoint", "pin", step)[0])
        cluster.ok("resume")
        for _ in range(3):
            cluster.save("--durable")
    codes.append(cluster.cli("stop", "--wait", seconds=40)[0])
    print("copies on the disks:", len(list(lab.dir.glob(f"run/h*/shards/*/step-{step}.*"))))
    code, text = lab.cli("checkpoint", "export", "model", "--store=store", f"--step={step}")
    if code and not any(codes):
        return f"every command has confirmed step {step}, but: {' '.join(text.split())}"


main(case)
