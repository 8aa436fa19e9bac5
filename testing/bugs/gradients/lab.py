"""`spareline run` in a temporary folder, seen from outside."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAM = os.path.abspath(os.environ.get("SPARELINE_PROGRAM", "target/release/spareline"))
FAKE_GPU = os.path.abspath("testing/fakegpu/run")


class SetupError(Exception):
    """The case could not get to the point at which it judges."""


class Lab:
    def __init__(self, gpu=False, **env):
        self.out = Path(tempfile.mkdtemp(prefix="gradients-"))
        self.dir, self.gpu, self.launcher = self.out / "run", gpu, None
        self.env = os.environ | {"OMP_NUM_THREADS": "1", "PYTHONDONTWRITEBYTECODE": "1"}
        if gpu:
            self.env |= {"FAKEGPU_FAULTS": str(self.out), "FAKEGPU_SHM": str(self.out)}
        self.env |= env

    def start(self, options, script, *arguments):
        command = [PROGRAM, "run", "--dir", self.dir, "--python", sys.executable, *options.split()]
        command += [HERE / script, self.out, *arguments]
        with open(self.out / "output", "a") as output:
            self.launcher = subprocess.Popen(
                list(map(str, [FAKE_GPU] * self.gpu + command)),
                env=self.env,
                stdout=output,
                stderr=output,
                stdin=subprocess.DEVNULL,
                start_new_session=True,
            )

    def output(self):
        return (self.out / "output").read_text()

    def command(self, *words):
        env = self.env | {"SPARELINE_CONFIG": str(self.dir / "run.toml")}
        return subprocess.run(
            [PROGRAM, *map(str, words)], env=env, capture_output=True, text=True, timeout=60
        )

    def status(self):
        with suppress(ValueError):
            return json.loads(self.command("status", "--json").stdout)
        return {}

    def events(self, kind, node="c*"):
        found = []
        for file in self.dir.glob(f"history/{node}.jsonl"):
            for line in file.read_text().splitlines():
                with suppress(ValueError):
                    if (event := json.loads(line))["event"] == kind:
                        found.append(event)
        return sorted(found, key=lambda event: event["t"])

    def commits(self):
        """The first sighting of each step's commit."""
        first = {}
        for event in self.events("committed"):
            first.setdefault(event["step"], event)
        return [first[step] for step in sorted(first)]

    def step(self):
        return max((each["step"] for each in self.commits()), default=0)

    def wait(self, condition, seconds):
        deadline = time.monotonic() + seconds
        while not (result := condition()) and time.monotonic() < deadline:
            time.sleep(0.1)
        return result

    def need(self, what, condition, seconds=240):
        self.wait(lambda: condition() or self.has_ended(), seconds)
        if not (result := condition()):
            raise SetupError(f"waited in vain until {what}: {self.output()[-1500:]}")
        return result

    def has_ended(self):
        return self.launcher.poll() is not None

    def finish(self, seconds):
        """The exit status, or None if the run goes on."""
        self.wait(self.has_ended, seconds)
        return self.launcher.poll()

    def pids(self):
        nodes = json.loads((self.dir / "nodes.json").read_text())
        return {node["name"]: node["pid"] for node in nodes if node["pid"] is not None}

    def black_out(self):
        """Kills the launcher and every node."""
        if self.launcher is None or self.has_ended():
            return
        pids = []
        with suppress(OSError, ValueError):
            pids = list(self.pids().values())
        with suppress(OSError):
            os.killpg(self.launcher.pid, signal.SIGKILL)
        for pid in pids:
            with suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        self.launcher.wait()
        time.sleep(1)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.black_out()
        if os.environ.get("KEEP"):
            print(f"kept {self.out}")
        else:
            shutil.rmtree(self.out, ignore_errors=True)
