"""Shared by the public_*.py scripts: starts real runs in a temporary folder, and cleans up."""

import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

#: Begins every training script.
PRELUDE = """
import json, os, sys, time
import torch, spareline
from torch import nn

OUT = os.environ["OUT"]

def record(kind, **fields):
    with open(f"{OUT}/{kind}-{os.getpid()}.jsonl", "a") as file:
        print(json.dumps(fields | {"t": time.time()}), file=file)

def points(width=8):
    data = torch.randn(4096, width, generator=torch.Generator().manual_seed(1))
    return torch.utils.data.DataLoader(data, batch_size=4, shuffle=True)
"""

#: A small script as in the README. Its argument is the number of steps.
PLAIN = """
torch.manual_seed(0)
model = nn.Linear(8, 8)
run = spareline.Run(model, torch.optim.AdamW(model.parameters()))

def train_step(x):
    time.sleep(0.1)
    loss = (model(x) - x).square().mean()
    loss.backward()
    if commit := run.step(loss):
        record("steps", step=commit.step)
        if run.is_main:
            print(commit.step, commit.loss)

run.train(train_step, points(), steps=int(sys.argv[1]))
"""


class NotSetUp(Exception):
    """The script could not reach the situation that it is about."""


class Lab:
    def __init__(self, source: str) -> None:
        self.out = Path(tempfile.mkdtemp(prefix="public-"))
        self.dir = self.out / "run"
        self.script = self.out / "train.py"
        self.script.write_text(PRELUDE + source)
        self.jobs: list[subprocess.Popen] = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("SPARELINE_", "AWS_"))}
        self.env |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1", "HF_HUB_OFFLINE": "1"}
        self.env |= {"HF_HOME": str(self.out / "hf"), "OUT": str(self.out)}
        self.env["SPARELINE_PYTHON"] = shutil.which("python")
        (self.out / "output").touch()

    def words(self, flags: str, *arguments: object) -> list[str]:
        words = [
            "spareline",
            "run",
            "--dir",
            self.dir,
            *shlex.split(flags),
            self.script,
            *arguments,
        ]
        return list(map(str, words))

    def spawn(self, words: list, **options) -> subprocess.Popen:
        with open(self.out / "output", "a") as log:
            usual = dict(env=self.env, cwd=self.out, start_new_session=True)
            usual |= dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.jobs.append(subprocess.Popen(list(map(str, words)), **usual | options))
        return self.jobs[-1]

    def start(self, flags: str, *arguments: object) -> subprocess.Popen:
        return self.spawn(self.words(flags, *arguments))

    def wait(self, job: subprocess.Popen, seconds: float = 170) -> int:
        try:
            return job.wait(seconds)
        except subprocess.TimeoutExpired:
            raise NotSetUp(f"the job did not end: {self.tail()}") from None

    def run(self, flags: str, *arguments: object) -> int:
        return self.wait(self.start(flags, *arguments))

    def finish(self, flags: str, *arguments: object) -> None:
        if status := self.run(flags, *arguments):
            raise NotSetUp(f"the job exited {status}: {self.tail()}")

    def call(self, *words: object) -> subprocess.CompletedProcess:
        return subprocess.run(
            list(map(str, words)),
            env=self.env,
            cwd=self.out,
            capture_output=True,
            text=True,
            timeout=170,
        )

    def must(self, *words: object) -> str:
        if (done := self.call(*words)).returncode:
            raise NotSetUp(f"{words[:3]} failed: {done.stderr.strip()[-1200:]}")
        return done.stdout

    def command(self, *words: object) -> subprocess.CompletedProcess:
        return self.call("spareline", *words, "--config", self.dir / "run.toml")

    def status(self) -> dict:
        text = self.command("status", "--hosts", "--json").stdout
        return json.loads(text) if text else {"state": None, "step": 0, "hosts": []}

    def until(self, what: str, condition, seconds: float = 150):
        deadline = time.monotonic() + seconds
        while not (result := condition()):
            if time.monotonic() > deadline or (self.jobs and self.jobs[-1].poll() is not None):
                if result := condition():
                    break
                raise NotSetUp(f"waited in vain for {what}: {self.tail()}")
            time.sleep(0.1)
        return result

    def step(self) -> int:
        return max((it["step"] for it in self.records()), default=0)

    def reach(self, step: int) -> None:
        self.until(f"step {step}", lambda: self.step() >= step)

    def saved_steps(self, store: Path | None = None) -> list[int]:
        manifests = (store or self.dir / "store").glob("*/step-" + "[0-9]" * 12 + "/manifest.json")
        return sorted(int(it.parent.name[5:]) for it in manifests)

    def kill(self, group: int, rank: int = 0) -> None:
        slot = {"group": group, "rank": rank}
        names = [it["name"] for it in self.status()["hosts"] if it.get("slot") == slot]
        if not names:
            raise NotSetUp(f"no worker has {slot}")
        nodes = json.loads((self.out / self.dir / "nodes.json").read_text())
        os.kill(next(it["pid"] for it in nodes if it["name"] == names[0]), signal.SIGKILL)

    def records(self, kind: str = "steps") -> list[dict]:
        """The lines that the training script has appended to $OUT/KIND-PID.jsonl, oldest first."""
        files = sorted(self.out.glob(f"{kind}-*.jsonl"))
        lines = (line for file in files for line in file.read_text().splitlines(keepends=True))
        return sorted((json.loads(it) for it in lines if it.endswith("\n")), key=lambda it: it["t"])

    def output(self) -> str:
        return (self.out / "output").read_text(errors="replace")

    def tail(self) -> str:
        return self.output()[-1500:]

    def own_processes(self) -> list[int]:
        """The jobs that this Lab has started, and their descendants."""
        found = [job.pid for job in self.jobs if job.poll() is None]
        for pid in found:
            for file in Path(f"/proc/{pid}/task").glob("*/children"):
                try:
                    found += [it for it in map(int, file.read_text().split()) if it not in found]
                except OSError:
                    pass
        return found

    def kill_all(self) -> None:
        """A power cut for this run."""
        for number in signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL:
            for pid in self.own_processes():
                try:
                    os.kill(pid, number)
                except ProcessLookupError:
                    pass
        for job in self.jobs:
            job.wait()

    def close(self) -> None:
        self.kill_all()
        if os.environ.get("KEEP"):
            print("kept", self.out)
        else:
            shutil.rmtree(self.out, ignore_errors=True)


def main(source: str, case) -> None:
    """`case(lab, control)` returns what it saw if the bug shows, and otherwise None."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    signal.signal(
        signal.SIGINT, signal.default_int_handler
    )  # A background job inherits it ignored.
    signal.signal(signal.SIGHUP, signal.SIG_DFL)
    lab = Lab(source)
    try:
        seen = case(lab, "--control" in sys.argv)
    except NotSetUp as error:
        print(f"NOT SET UP: {error}")
        sys.exit(2)
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    finally:
        lab.close()
    print(f"BUG: {seen}" if seen else "ok: the bug does not show")
    sys.exit(1 if seen else 0)
