"""After `accept-loss`, every stop waits out `final_save_s` although its step is saved at once.

Promise: RUNBOOK.md, "A gated majority", and CONFIGURATION.md: `final_save_s` only bounds a last
checkpoint that makes no progress.
Cause: retention has deleted a checkpoint that the old log lists. `on_confirmed` in
checkpointing/confirmation.rs labels it `Unanswered`, for which `awaits_look` in run_state/catalog.rs
asks for another look. So hosts look for it without end, and `is_confirming` stays true.
In the control, the lost entries have deleted no checkpoint.
"""

import shutil
import time

from closing_lab import CONTROL, Cluster, main, need, wait

HOSTS = "h0", "h1"


def case(lab):
    run = Cluster(lab, store="store", checkpoint_every_steps=0, keep_last_checkpoints=3)

    def save():
        lab.until_step(run.config, run.status().get("step", 0) + 2)
        run.ok("checkpoint", "save", "--durable")

    run.begin()
    run.start(*HOSTS)
    for _ in range(3):
        save()
    run.kill(*run.addresses)
    for name in run.addresses:
        shutil.copytree(run.folder(name), lab.dir / "backup" / name)
    run.start(*run.addresses)
    lab.until_step(run.config, run.status().get("step", 0) + 60)
    if not CONTROL:
        oldest = min(lab.dir.glob("store/*/step-*"))
        save()
        need(wait(lambda: not oldest.exists()), "retention has deleted nothing")
    run.kill(*run.addresses, *HOSTS)
    for name in run.addresses:
        shutil.rmtree(run.folder(name))
        shutil.copytree(lab.dir / "backup" / name, run.folder(name))
    run.start(*run.addresses, *HOSTS)
    need(wait(lambda: "was committed" in run.status().get("summary", "")), "no loss has shown")
    run.ok("accept-loss", "--yes")
    run.kill(*HOSTS)
    run.start(*HOSTS)
    need(wait(lambda: run.status().get("state") == "training"), "it does not train")
    began = time.time()
    status, text = run.cli("stop", "--wait", seconds=25)
    return status and f"`stop --wait` gives {status} after {time.time() - began:.0f} s: {text}"


main(case)
