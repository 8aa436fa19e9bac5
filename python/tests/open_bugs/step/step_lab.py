"""Shared by the step_N scripts: runs a training script under `spareline run`, and in plain PyTorch.

A training script is ordinary. It imports `note` and `final` from here, to print what it saw.
The oracle runs the same script in one process, in which `spareline.Run` is `PlainRun`: plain
PyTorch, fed the batches that the run's log names.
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
from contextlib import contextmanager, nullcontext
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


# The oracle.


class PlainRun:
    """DDP in one process. The script's `PLAIN_SCHEDULERS` are stepped after each update."""

    is_main = is_main_group = True
    is_warmup_pass = False

    def __init__(
        self, model, optimizer, *, state=None, schedulers=None, clip_norm=None, on_step=None, **_
    ):
        import torch

        self.model = model if isinstance(model, torch.nn.Module) else torch.nn.ModuleList(model)
        self.optimizers = optimizer if isinstance(optimizer, (list, tuple)) else [optimizer]
        lr = torch.optim.lr_scheduler
        found = [
            it
            for it in (state or {}).values()
            if isinstance(it, lr.LRScheduler) and not isinstance(it, lr.ReduceLROnPlateau)
        ]
        found = found if schedulers is None else schedulers
        self.schedulers = sys._getframe(1).f_globals.get("PLAIN_SCHEDULERS", found)
        self.clip_norm, self.on_step, self.plan = clip_norm, on_step, None
        self.current_step, self.previous = 1, None

    def evaluate(self, function, every, parts=None):
        self.plan = function, every, parts

    def evaluating(self, seconds=0):
        return nullcontext()

    scaling_gradients = evaluating

    def stop(self):
        pass

    def train(self, function, source, **_):
        for batch in self.batches(source):
            function(batch)

    def _places(self):
        return [
            (m, k) for m in self.model.modules() for k, v in m._buffers.items() if v is not None
        ]

    def batches(self, source, **_):
        from spareline.data.batch import BatchId, seed_everything

        groups = int(os.environ["LAB_GROUPS"])
        used = [0] * groups
        rows = [json.loads(it) for it in open(os.environ["LAB_LOG"])]
        for self.current_step, row in enumerate((it for it in rows if it.get("groups")), 1):
            self.passes, self.count = [], len(row["groups"])
            before = {it: getattr(*it).clone() for it in self._places()}
            for nth, group in enumerate(row["groups"]):
                self.batch_id = BatchId(group, used[group], 0, groups, 1, 0)
                used[group] += 1
                for place, value in before.items() if nth else ():
                    getattr(*place).data = value.clone()
                seed_everything(self.batch_id.seed_for("data"))
                batch = source(self.batch_id)
                seed_everything(self.batch_id.seed)
                yield batch

    def step(self, loss=None, *, divide_by=None, stats=None):
        import torch

        from spareline import Commit
        from spareline.data.batch import derive_seed, seed_everything

        parameters, step = list(self.model.parameters()), self.current_step
        if not self.passes:
            self.lowest = {it: getattr(*it).clone() for it in self._places()}
        loss = float(loss.detach().mean() if torch.is_tensor(loss) else loss or 0)
        divisor = 1 if divide_by is None else float(divide_by)
        self.passes.append(([p.grad for p in parameters], loss, divisor, stats or {}))
        self.model.zero_grad()
        if len(self.passes) < self.count:
            return None
        gradients, losses, divisors, stats = zip(*self.passes)
        for p, own in zip(parameters, zip(*gradients)):
            if own := [it.to_dense().float() for it in own if it is not None]:
                mean = sum(own[1:], own[0]) / self.count / (sum(divisors) / self.count)
                p.grad = mean.to(p.grad_dtype or p.dtype)
        for place, value in self.lowest.items():
            getattr(*place).data = value
        norm = self.clip_norm and float(torch.nn.utils.clip_grad_norm_(parameters, self.clip_norm))
        seed_everything(derive_seed(step, "update"))
        for each in [*self.optimizers, *self.schedulers]:
            each.step()
        stats = {k: sum(it[k] for it in stats) for k in stats[0]}
        values = step, self.count, sum(losses) / sum(divisors), norm, stats, step
        if self.on_step:
            self.on_step(Commit(*values, previous_evaluation=self.previous))
        self.model.zero_grad()
        self.previous = None
        if self.plan and step % self.plan[1] == 0:
            parts = self.plan[2] or int(os.environ["LAB_GROUPS"])
            self.model.eval()
            with torch.no_grad():
                shares = [self.plan[0](it, parts) for it in range(parts)]
            self.model.train()
            sums = {k: sum(it[k] for it in shares) for k in shares[0]}
            self.previous = {
                k: v.item() if torch.is_tensor(v) and not v.dim() else v for k, v in sums.items()
            }
        return Commit(*values, evaluation=self.previous)


# For the find's script.


class Lab:
    """A temporary folder with `train.py`. It ends all that it has started."""

    def __init__(self, source, *, groups=2, prefix=(), **env):
        self.dir = Path(tempfile.mkdtemp(prefix="step-"))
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

    def oracle(self, **env):
        """Runs the script in plain PyTorch. Its notes are then under the name `plain`."""
        more = {
            "LAB_NOTES": str(self.dir / "plain"),
            "LAB_GROUPS": str(self.groups),
            "LAB_LOG": str(self.dir / "run/steps.jsonl"),
            "LAB_PACE": "0",
            **env,
        }
        code = (
            "import runpy, spareline, step_lab; spareline.Run = step_lab.PlainRun;"
            f"spareline.data_parallel_size = lambda: {self.groups};"
            "runpy.run_path('train.py', run_name='__main__')"
        )
        done = subprocess.run(
            [*self.prefix, "python", "-c", code],
            cwd=self.dir,
            env=self.env | more,
            capture_output=True,
            text=True,
        )
        if done.returncode:
            self.no_setup("the oracle failed:\n" + done.stderr[-2000:])
        return self.final("plain")

    def tail(self, count=12):
        return "".join(it[:600] for it in self.lines[-count:])

    def no_setup(self, why):
        print(f"NO SET-UP: {why}\n{self.tail()}")
        sys.exit(2)

    def must_finish(self, status):
        """A refusal before any commit is no bug. Any other failure is a failed set-up."""
        if status != 0 and not self.log() and "BadInputError" in "".join(self.lines):
            print(f"ok: refused before any step\n{self.tail(5)}")
            sys.exit(0)
        if status != 0:
            self.no_setup(f"spareline run ended with {status}")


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
