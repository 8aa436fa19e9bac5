"""Workers that restart during an outage of the data end the job.

Promise: D127 (docs/BAD-DATA.md:19): in an outage the run "pauses, skips nothing, and goes on when the
    data is back". N36 (docs/ERRORS.md:20): it "retries without limit".
Trigger: one group, default settings. The batch function raises EIO for 100 s. Once the status says
    that the run awaits its data, the worker is killed once.
    --two: two groups and a spare, and all three are killed.
    --one-of-two: two groups, and one worker is killed.
    --control: the same outage, and no kill.
Expected: the job waits, and trains on when the data is back.
Got: each new process fails in its warm-up. After about 60 s `spareline run` exits 1.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SCRIPT = """
import errno, os, time
import torch, spareline

def load(batch_id):
    if os.path.exists("outage"):
        raise OSError(errno.EIO, "the data's file system is away")
    return torch.randn(4, 2)

torch.manual_seed(0)
model = torch.nn.Linear(2, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.001))

def train_step(batch):
    time.sleep(0.1)
    loss = model(batch).mean()
    loss.backward()
    run.step(loss)

run.train(train_step, load, steps=100_000)
"""
OUTAGE_S = 100


class NotSetUp(Exception):
    pass


def status():
    words = ["spareline", "status", "--hosts", "--json", "--config", "run/run.toml"]
    text = subprocess.run(words, cwd=out, env=env, capture_output=True, text=True).stdout
    return json.loads(text) if text else {"step": 0, "hosts": []}


def until(what, condition, seconds=90):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline or job.poll() is not None:
            raise NotSetUp(f"waited in vain for {what}: {tail(8)}")
        time.sleep(0.3)


def tail(lines):
    return " | ".join((out / "output").read_text(errors="replace").splitlines()[-lines:])


def end_job():
    found = [job.pid] if job.poll() is None else []
    for pid in found:
        try:
            os.kill(pid, signal.SIGSTOP)
            for file in Path(f"/proc/{pid}/task").glob("*/children"):
                found += map(int, file.read_text().split())
        except OSError:
            pass
    for pid in found:
        try:
            os.kill(pid, signal.SIGKILL)
        except OSError:
            pass
    job.wait()


def case():
    until(
        "training", lambda: (it := status())["step"] >= 20 and len(it["hosts"]) == groups + spares
    )
    (out / "outage").touch()
    began = time.monotonic()
    until("the status to name the outage", lambda: status().get("awaits_data"), 30)
    if "--control" not in sys.argv:
        nodes = json.loads((out / "run/nodes.json").read_text())
        workers = [it["pid"] for it in nodes if it["alive"] and it["name"].startswith("h")]
        for pid in workers if "--two" in sys.argv else workers[:1]:
            os.kill(pid, signal.SIGKILL)
    time.sleep(25)
    seen = {key: status().get(key) for key in ("state", "awaits_data")}
    try:
        code = job.wait(began + OUTAGE_S - time.monotonic())
    except subprocess.TimeoutExpired:
        step = status()["step"]
        (out / "outage").unlink()
        until("training after the outage", lambda: status()["step"] >= step + 10)
        print(f"ok: the run went on; in the outage the status had {seen}")
        return 0
    took = time.monotonic() - began
    print(
        f"BUG: the job exited {code}, {took:.0f} s into the outage; the status had {seen}: {tail(3)}"
    )
    return 1


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
groups, spares = (2, 1) if "--two" in sys.argv else (2, 0) if "--one-of-two" in sys.argv else (1, 0)
out = Path(tempfile.mkdtemp(prefix="review-"))
(out / "train.py").write_text(SCRIPT)
env = {k: v for k, v in os.environ.items() if not k.startswith("SPARELINE_")}
env |= {"OMP_NUM_THREADS": "1", "SPARELINE_PYTHON": shutil.which("python")}
with open(out / "output", "w") as log:
    job = subprocess.Popen(
        f"spareline run --dir run --groups {groups} --spares {spares} train.py".split(),
        cwd=out,
        env=env,
        start_new_session=True,
        stdin=subprocess.DEVNULL,
        stdout=log,
        stderr=log,
    )
try:
    result = case()
except NotSetUp as error:
    print(f"NOT SET UP: {error}")
    result = 2
finally:
    end_job()
    shutil.rmtree(out, ignore_errors=True)
sys.exit(result)
