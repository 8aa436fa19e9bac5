"""Shared by the scripts_N scripts: runs a training script under `spareline run`.

A training script is ordinary. It imports `note` and `final` from here, to print what it saw.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

HERE = str(Path(__file__).resolve().parent)
CONTROL = "--control" in sys.argv


# For the training script.


def _plain(value):
    if hasattr(value, "tolist"):
        return value.tolist()
    if isinstance(value, dict):
        return {str(k): _plain(v) for k, v in value.items()}
    return [_plain(v) for v in value] if isinstance(value, (list, tuple)) else value


def note(commit=None, **more):
    names = "step", "log_step", "groups", "loss", "grad_norm", "stats", "evaluation", "samples"
    row = {name: getattr(commit, name) for name in names} if commit else {}
    with open(os.environ["LAB_NOTES"], "a") as file:
        file.write(json.dumps(_plain(row | more | {"pid": os.getpid()})) + "\n")


def final(**values):
    import torch

    path = os.environ["LAB_NOTES"] + ".final"
    torch.save(values, f"{path}.{os.getpid()}")
    os.replace(f"{path}.{os.getpid()}", path)


def pace():
    time.sleep(float(os.environ.get("LAB_PACE", 0)))


# For the find's script.


class Lab:
    """A temporary folder with `train.py`. It ends all that it has started."""

    def __init__(self, source, *, groups=2, prefix=(), **env):
        self.dir = Path(tempfile.mkdtemp(prefix="scripts-"))
        (self.dir / "train.py").write_text(source)
        self.groups, self.prefix, self.process, self.lines = groups, list(prefix), None, []
        path = os.pathsep.join(filter(None, [HERE, os.environ.get("PYTHONPATH")]))
        self.env = os.environ | {"PYTHONPATH": path, "OMP_NUM_THREADS": "1"}
        self.env |= {"PYTHONDONTWRITEBYTECODE": "1", "CONTROL": "1" if CONTROL else ""}
        self.env |= {"LAB_NOTES": str(self.dir / "notes"), **{k: str(v) for k, v in env.items()}}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.end()
        if not os.environ.get("LAB_KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, *flags, dir="run", **env):
        command = [*self.prefix, "spareline", "run", "--dir", dir, "--groups", str(self.groups)]
        self.process = process = subprocess.Popen(
            [*command, "--coordinators", "1", *map(str, flags), "train.py"],
            cwd=self.dir,
            env=self.env | {k: str(v) for k, v in env.items()},
            text=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        self.reader = threading.Thread(
            target=lambda: [self.lines.append(it) for it in process.stdout], daemon=True
        )
        self.reader.start()

    def wait(self, seconds=150):
        """The exit status, or None if the run had to be ended."""
        try:
            status = self.process.wait(seconds)
            self.reader.join(5)
            return status
        except subprocess.TimeoutExpired:
            return self.end()

    def run(self, *flags, seconds=150, **env):
        self.start(*flags, **env)
        return self.wait(seconds)

    def workers(self):
        import psutil

        found = []
        for each in psutil.Process(self.process.pid).children(recursive=True):
            try:
                if "train.py" in each.cmdline() and "run" not in each.cmdline():
                    found.append(each.pid)
            except psutil.Error:
                pass
        return found

    def kill(self, *pids):
        for pid in pids:
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass

    def end(self):
        import psutil

        if self.process and self.process.poll() is None:
            children = psutil.Process(self.process.pid).children(recursive=True)
            self.kill(self.process.pid, *(it.pid for it in children))
            self.process.wait()

    def command(self, *words, dir="run"):
        words = ["spareline", *map(str, words), "--config", f"{dir}/run.toml"]
        return subprocess.run(words, cwd=self.dir, capture_output=True, text=True, timeout=120)

    def notes(self, name="notes"):
        path = self.dir / name
        lines = path.read_text().splitlines(True) if path.exists() else []
        return [json.loads(it) for it in lines if it.endswith("\n")]

    def until(self, wanted, seconds=120):
        """The first note for which `wanted` holds, or None if the run ends first."""
        end = time.time() + seconds
        while time.time() < end and self.process.poll() is None:
            if found := next(filter(wanted, self.notes()), None):
                return found
            time.sleep(0.01)

    def final(self, name="notes"):
        import torch

        path = self.dir / f"{name}.final"
        return torch.load(path, "cpu", weights_only=False) if path.exists() else None

    def log(self, dir="run"):
        path = self.dir / dir / "steps.jsonl"
        return [json.loads(it) for it in path.open()] if path.exists() else []

    def tail(self, count=12):
        return "".join(it[:600] for it in self.lines[-count:])

    def no_setup(self, why):
        print(f"NO SET-UP: {why}\n{self.tail()}")
        sys.exit(2)

    def stop_after(self, step, *flags, **env):
        """Starts the run, stops it soon after this step, and returns its last step."""
        self.start(*flags, LAB_PACE=0.25, **env)
        if not self.until(lambda it: it.get("step", 0) >= step):
            self.no_setup(f"step {step} did not commit")
        self.command("stop", "--wait")
        if self.wait() != 0:
            self.no_setup("the run did not stop")
        return max(it.get("step", 0) for it in self.notes())

    def errors(self):
        return [it.strip()[:400] for it in self.lines if "Error" in it]


def differences(ours, theirs, tolerance=0.0, path=""):
    import torch

    if isinstance(ours, dict) and isinstance(theirs, dict):
        if ours.keys() != theirs.keys():
            return [f"{path}: keys {set(ours) ^ set(theirs)}"]
        return [
            it for k in ours for it in differences(ours[k], theirs[k], tolerance, f"{path}/{k}")
        ]
    if isinstance(ours, (list, tuple)) and isinstance(theirs, (list, tuple)):
        return differences(dict(enumerate(ours)), dict(enumerate(theirs)), tolerance, path)
    if torch.is_tensor(ours) and torch.is_tensor(theirs) and ours.shape == theirs.shape:
        if not ours.numel() or torch.equal(ours, theirs):
            return []
        apart = float((ours.double() - theirs.double()).abs().max())
        size = float(theirs.double().abs().max())
        return [] if apart <= tolerance * size else [f"{path}: off by {apart:.3g} of {size:.3g}"]
    if isinstance(ours, (int, float)) and isinstance(theirs, (int, float)):
        is_near = ours == theirs or abs(ours - theirs) <= max(tolerance, 1e-5) * abs(theirs)
        return [] if is_near else [f"{path}: {ours} against {theirs}"]
    return [] if repr(ours) == repr(theirs) else [f"{path}: {ours!r} against {theirs!r}"[:200]]


def verdict(bug):
    print(f"BUG: {bug}" if bug else "ok: the bug does not show")
    sys.exit(1 if bug else 0)
