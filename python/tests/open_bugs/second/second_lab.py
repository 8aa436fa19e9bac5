"""Real processes in a temporary folder, for the second_*.py scripts. KEEP=1 keeps the folder."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """The script could not reach the situation that it is about."""


def need(condition, why):
    if not condition:
        raise SetupError(why)
    return condition


def wait(condition, seconds=120):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(0.1)
    return value


class Lab:
    def __init__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="second-"))
        self.started = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("SPARELINE_")}
        self.env |= {"OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1"}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for process in self.started:
            self.end(process)
        if os.environ.get("KEEP"):
            print("kept", self.dir)
        else:
            shutil.rmtree(self.dir, ignore_errors=True)

    def write(self, name, text):
        (self.dir / name).write_text(textwrap.dedent(text))

    def start(self, *words):
        log = self.dir / f"command-{len(self.started)}.log"
        with open(log, "w") as file:
            process = subprocess.Popen(
                list(map(str, words)),
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
                env=self.env,
                cwd=self.dir,
                start_new_session=True,
            )
        process.log = log
        self.started.append(process)
        return process

    def finish(self, process, seconds=150):
        """The exit status and the output. The status is 124 if it took too long."""
        try:
            status = process.wait(seconds)
        except subprocess.TimeoutExpired:
            self.end(process)
            status = 124
        return status, process.log.read_text().strip()

    def call(self, *words, seconds=150):
        return self.finish(self.start(*words), seconds)

    def ok(self, *words, seconds=150):
        status, text = self.call(*words, seconds=seconds)
        need(status == 0, f"`{' '.join(map(str, words))}` exited {status}: {text[-1500:]}")
        return text

    def steer(self, *words):
        """A command to the run in the folder `r`."""
        return self.ok("spareline", *words, "--config", "r/run.toml")

    def end(self, process):
        """Kills a process that this script has started, and its descendants."""
        if process.poll() is not None:
            return
        family = [process.pid]
        for pid in family:
            try:
                os.kill(pid, signal.SIGSTOP)
                for children in Path(f"/proc/{pid}/task").glob("*/children"):
                    family += map(int, children.read_text().split())
            except OSError:
                pass
        for pid in family:
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        process.wait()

    def signal(self, prefix, number=signal.SIGKILL):
        for node in json.loads((self.dir / "r/nodes.json").read_text()):
            if node["name"].startswith(prefix) and node.get("pid"):
                os.kill(node["pid"], number)

    def status(self):
        done = subprocess.run(
            ["spareline", "status", "--json", "--config", "r/run.toml"],
            cwd=self.dir,
            env=self.env,
            capture_output=True,
            text=True,
        )
        return json.loads(done.stdout) if done.stdout.startswith("{") else {}

    def until_step(self, step, run, seconds=150):
        wait(lambda: run.poll() is not None or self.status().get("step", 0) >= step, seconds)
        need(self.status().get("step", 0) >= step, f"no step {step}: {run.log.read_text()[-2500:]}")


def main(case):
    """`case(lab)` returns what went wrong, or nothing."""
    try:
        with Lab() as lab:
            bug = case(lab)
    except SetupError as error:
        print("SET-UP FAILED:", error)
        sys.exit(2)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {bug}" if bug else "ok: it does not show")
    sys.exit(1 if bug else 0)
