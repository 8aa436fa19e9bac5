"""Starts script.py under `spareline run` and under torchrun, and reads what they leave."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
import warnings
from pathlib import Path

import torch
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save

warnings.filterwarnings("ignore")
PROGRAM = os.environ.get("SPARELINE_PROGRAM", str(Path("target/release/spareline").resolve()))
SCRIPT = Path(__file__).with_name("script.py")
TITAN = Path(sys.prefix) / "torchtitan"


class NotSetUp(Exception):
    pass


def lines(path: Path) -> list:
    text = path.read_text() if path.exists() else ""
    return [json.loads(line) for line in text.split("\n")[:-1] if line.endswith(("}", "]"))]


def weights(folder: Path) -> dict:
    if not (folder / ".metadata").exists():
        raise NotSetUp(f"there is no export in {folder.name}")
    file = folder.parent / "all.pt"
    dcp_to_torch_save(folder, file)
    return torch.load(file)


def differences(ours: dict, expected: dict) -> dict:
    worst = {}
    for name, tensor in expected.items():
        kind = "expert biases" if "expert_bias" in name else "weights"
        error = (ours[name].float() - tensor.float()).norm() / tensor.float().norm().clamp(min=1e-9)
        worst[kind] = max(worst.get(kind, 0), float(f"{float(error):.2g}"))
    return worst


class Job:
    """A run's folder. `options` are those of script.py."""

    def __init__(self, out: Path, **options) -> None:
        out.mkdir(parents=True, exist_ok=True)
        self.out, self.dir, self.options, self.process = out, out / "run", options, None
        paths = [str(TITAN)] * TITAN.exists() + os.environ.get("PYTHONPATH", "").split(":")
        self.env = os.environ | {
            "PYTHONPATH": ":".join(filter(None, paths)),
            "PYTHONDONTWRITEBYTECODE": "1",
            "OMP_NUM_THREADS": "1",
            "GLOO_SOCKET_IFNAME": "lo",
            "HF_HOME": str(out / "hf"),
            "HF_HUB_OFFLINE": "1",
            "TMPDIR": str(out.parent),
            "SPARELINE_CONFIG": str(self.dir / "run.toml"),
        }

    def __enter__(self):
        return self

    def __exit__(self, *_) -> None:
        self.black_out()

    @property
    def ranks(self) -> int:
        return 2 ** len(set(self.options.get("layout", "none").split("+")) - {"ep", "none"})

    def start(self, *flags, **changes):
        self.options |= changes
        shape = ["--groups", self.options.get("groups", 2), "--hosts-per-group", self.ranks]
        command = [PROGRAM, "run", "--dir", self.dir, "--python", sys.executable, *shape, *flags]
        command += [SCRIPT, self.out, json.dumps(self.options)]
        (self.out / "passes.jsonl").unlink(missing_ok=True)
        with open(self.out / "output", "w") as log:
            self.process = subprocess.Popen(map(str, command), env=self.env, stdout=log, stderr=log)
        return self

    def wait(self, seconds: float = 200):
        """The exit status, or None if the run is still going."""
        try:
            return self.process.wait(seconds)
        except subprocess.TimeoutExpired:
            return None

    def finish(self):
        if (status := self.wait()) != 0:
            raise NotSetUp(f"the run ended with {status}: {self.output()[-1500:]}")
        return self

    def until(self, condition, seconds: float = 150) -> None:
        deadline = time.monotonic() + seconds
        while not condition():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise NotSetUp(f"waited in vain: {self.output()[-1500:]}")
            time.sleep(0.05)

    def black_out(self) -> None:
        if self.process is None or self.process.poll() is not None:
            return
        nodes = self.dir / "nodes.json"
        pids = (
            [n["pid"] for n in json.loads(nodes.read_text()) if n["pid"]] if nodes.exists() else []
        )
        for pid in [self.process.pid, *pids]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.process.wait()
        time.sleep(1.5)

    def command(self, *words):
        command = [PROGRAM, *map(str, words)]
        return subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=90)

    def output(self) -> str:
        return (self.out / "output").read_text(errors="replace")

    def events(self, kind: str) -> list:
        files = sorted(self.dir.glob("history/c*.jsonl"))
        return [event for file in files for event in lines(file) if event["event"] == kind]

    def step(self) -> int:
        return max((event["step"] for event in self.events("committed")), default=0)

    def log(self) -> list:
        return [line["groups"] for line in lines(self.dir / "steps.jsonl")]

    def passes(self) -> list:
        return lines(self.out / "passes.jsonl")

    def rates(self) -> dict:
        return {each["step"]: each["lr"] for each in self.passes()}

    def export(self, step: int) -> dict:
        folder = Path(self.options.get("output", self.out / "spareline"))
        return weights(folder / f"checkpoint/export/step-{step}")

    def against_plain(self, log: list | None = None) -> dict:
        """The largest relative differences from plain torchtitan on the samples of the step log."""
        (self.out / "log.json").write_text(json.dumps(log := log or self.log()))
        processes = self.options.get("groups", 2) * self.ranks
        command = [sys.executable, "-m", "torch.distributed.run", "--standalone"]
        command += ["--local-addr=127.0.0.1", f"--nproc-per-node={processes}", SCRIPT, self.out]
        command += [json.dumps(self.options), "--plain"]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True, timeout=300)
        if done.returncode:
            raise NotSetUp(f"plain torchtitan failed: {done.stderr[-3000:]}")
        expected = weights(self.out / f"plain/checkpoint/step-{len(log)}")
        return differences(self.export(len(log)), expected)
