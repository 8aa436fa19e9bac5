"""Shared by the epochs_*.py scripts: starts real runs in a temporary folder, and cleans up."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

#: Begins every training script. `train(data, ...)` records the sample ids of each committed step.
#: A batch is a tensor of ids.
PRELUDE = """
import json, os, sys, time
import torch, spareline

OUT, N = os.environ["OUT"], 20_000

def record(kind, **fields):
    with open(f"{OUT}/{kind}-{os.getpid()}.jsonl", "a") as file:
        print(json.dumps(fields | {"t": time.time()}), file=file)

def train(data, pause=0.02, **end):
    torch.manual_seed(0)
    model = torch.nn.Embedding(N, 1)

    def note(commit):
        ids = torch.repeat_interleave(torch.arange(N), commit.stats["seen"].round().long())
        record("steps", step=commit.step, log_step=commit.log_step, run=run.id, ids=ids.tolist())

    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=note)

    def train_step(ids):
        time.sleep(pause)
        loss = (model(ids) + 10).mean()
        loss.backward()
        run.step(loss, stats={"seen": torch.bincount(ids, minlength=N).float()})

    run.train(train_step, data, **end)
"""


class NotSetUp(Exception):
    """The script could not reach the situation that it is about."""


class Lab:
    def __init__(self, source: str) -> None:
        self.out = Path(tempfile.mkdtemp(prefix="epochs-"))
        self.dir = self.out / "run"
        self.script = self.out / "train.py"
        self.script.write_text(PRELUDE + source)
        self.jobs: list[subprocess.Popen] = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("SPARELINE_")}
        self.env |= {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1", "HF_HUB_OFFLINE": "1"}
        self.env |= {"HF_HOME": str(self.out / "hf"), "OUT": str(self.out)}
        self.env["SPARELINE_PYTHON"] = shutil.which("python")

    def start(self, flags: str, *arguments: object) -> subprocess.Popen:
        words = ["spareline", "run", "--dir", self.dir, "--coordinators", "1", *flags.split()]
        with open(self.out / "output", "a") as log:
            job = subprocess.Popen(
                list(map(str, [*words, self.script, *arguments])),
                env=self.env,
                cwd=self.out,
                start_new_session=True,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.jobs.append(job)
        return job

    def wait(self, job: subprocess.Popen, seconds: float = 150) -> int:
        try:
            return job.wait(seconds)
        except subprocess.TimeoutExpired:
            raise NotSetUp(f"the job did not end: {self.tail()}") from None

    def run(self, flags: str, *arguments: object) -> int:
        return self.wait(self.start(flags, *arguments))

    def command(self, *words: object) -> subprocess.CompletedProcess:
        env = self.env | {"SPARELINE_CONFIG": str(self.dir / "run.toml")}
        return subprocess.run(
            ["spareline", *map(str, words)],
            env=env,
            cwd=self.out,
            capture_output=True,
            text=True,
            timeout=150,
        )

    def must(self, *words: object) -> str:
        done = self.command(*words)
        if done.returncode:
            raise NotSetUp(f"`spareline {words[0]}` failed: {done.stderr.strip()[-400:]}")
        return done.stdout

    def status(self) -> dict:
        text = self.command("status", "--hosts", "--json").stdout
        return json.loads(text) if text else {"state": None, "step": 0, "hosts": []}

    def until(self, what: str, condition, seconds: float = 120):
        deadline = time.monotonic() + seconds
        while not (result := condition()):
            if time.monotonic() > deadline or (self.jobs and self.jobs[-1].poll() is not None):
                if result := condition():
                    break
                raise NotSetUp(f"waited in vain for {what}: {self.tail()}")
            time.sleep(0.05)
        return result

    def reach(self, step: int) -> None:
        self.until(f"step {step}", lambda: max(self.steps(), default=0) >= step)

    def pids(self) -> dict[str, int]:
        nodes = json.loads((self.dir / "nodes.json").read_text())
        return {node["name"]: node["pid"] for node in nodes if node["alive"]}

    def pid_of(self, group: int) -> int:
        slot = {"group": group, "rank": 0}
        names = [it["name"] for it in self.status()["hosts"] if it.get("slot") == slot]
        if not names:
            raise NotSetUp(f"no worker has {slot}")
        return self.pids()[names[0]]

    def records(self, kind: str = "steps") -> list[dict]:
        """The lines that the training script has appended to $OUT/KIND-PID.jsonl."""
        files = sorted(self.out.glob(f"{kind}-*.jsonl"))
        lines = (line for file in files for line in file.read_text().splitlines(keepends=True))
        return [json.loads(line) for line in lines if line.endswith("\n")]

    def steps(self) -> dict[int, dict]:
        """The newest record of each step."""
        return dict(
            sorted(
                {it["step"]: it for it in sorted(self.records(), key=lambda it: it["t"])}.items()
            )
        )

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
    lab = Lab(source)
    try:
        seen = case(lab, "--control" in sys.argv)
    except NotSetUp as error:
        print(f"NOT SET UP: {error}")
        sys.exit(2)
    finally:
        lab.close()
    print(f"BUG: {seen}" if seen else "ok: the bug does not show")
    sys.exit(1 if seen else 0)
