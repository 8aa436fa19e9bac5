"""What Spareline adds to a step of examples/gpt.py, and what a kill costs, with groups on one GPU.

python benchmarks/gpt_overhead.py --device cuda --width 768 --layers 12 --context 512
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from statistics import median

import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader

EXAMPLES = Path(__file__).resolve().parents[1] / "examples"
SPARELINE = Path(sys.executable).with_name("spareline")
STEPS = 20
WARM_UP_STEPS = 10


def median_gap(times: list[float]) -> float:
    return median(b - a for a, b in pairwise(times))


def plain_step_s(args: argparse.Namespace) -> float:
    """The same loop without Spareline, alone on the device."""
    sys.path.insert(0, str(EXAMPLES))
    from model import GPT, Text

    os.environ.setdefault("CUBLAS_WORKSPACE_CONFIG", ":4096:8")
    torch.use_deterministic_algorithms(True)
    torch.set_num_threads(1)
    model = GPT(args.width, args.layers, args.context).to(args.device)
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.LinearLR(optimizer, start_factor=0.1, total_iters=20)
    print(f"{sum(p.numel() for p in model.parameters()):,} parameters")
    times = []
    for inputs, targets in DataLoader(Text(args.context), batch_size=16):
        logits = model(inputs.to(args.device))
        cross_entropy(logits.flatten(0, 1), targets.to(args.device).flatten()).backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        scheduler.step()
        optimizer.zero_grad()
        times.append(time.monotonic())
        if len(times) > WARM_UP_STEPS + STEPS:
            break
    return median_gap(times[WARM_UP_STEPS:])


class Run:
    def __init__(self, folder: Path, groups: int, script_options: list[str]) -> None:
        self.folder, self.groups = folder, groups
        command = [SPARELINE, "run", f"--dir={folder}", f"--groups={groups}", "--spares=1"]
        command += ["--checkpoint-every=0", EXAMPLES / "gpt.py", "--steps=1000000", *script_options]
        self.launcher = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT
        )

    def commits(self, since: float) -> list[dict]:
        history = self.folder / "history/c0.jsonl"
        lines = history.read_text().split("\n")[:-1] if history.exists() else []
        return [e for e in map(json.loads, lines) if e["event"] == "committed" and e["t"] > since]

    def full_steps(self, since: float, steps: int) -> list[float]:
        """Waits for so many steps of all groups, and returns when each was committed."""
        while self.launcher.poll() is None:
            times = [c["t"] for c in self.commits(since) if len(c["groups"]) == self.groups]
            if len(times) > steps:
                return times
            time.sleep(0.2)
        sys.exit("the run has failed:\n" + (self.folder / "logs/h0.log").read_text())

    def kill(self, name: str, step_s: float) -> str:
        nodes = json.loads((self.folder / "nodes.json").read_text())
        killed_at = time.time()
        os.kill(next(node["pid"] for node in nodes if node["name"] == name), signal.SIGKILL)
        back_at = self.full_steps(killed_at + step_s, WARM_UP_STEPS)[0]
        times = [commit["t"] for commit in self.commits(killed_at - 2 * step_s)]
        stall_s = max(b - a for a, b in pairwise(times)) - step_s
        return f"stall {stall_s * 1000:.0f} ms, full strength after {back_at - killed_at:.1f} s"


def measure(groups: int, script_options: list[str], kills: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        run = Run(Path(folder) / "run", groups, script_options)
        try:
            step_s = median_gap(run.full_steps(0, WARM_UP_STEPS + STEPS)[WARM_UP_STEPS:])
            print(f"{groups} group(s): {step_s * 1000:.1f} ms a step")
            for index in range(kills if groups > 1 else 0):
                print(f"  kill of h{index}: {run.kill(f'h{index}', step_s)}")
            run.launcher.send_signal(signal.SIGINT)
            run.launcher.wait()
            audit = subprocess.run([SPARELINE, "audit", run.folder], capture_output=True)
            print("  audit:", "passed" if audit.returncode == 0 else audit.stdout.decode())
        finally:
            run.launcher.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    shared = {"device": "cpu", "width": 64, "layers": 2, "context": 64}
    for name, default in shared.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--groups", type=int, nargs="+", default=[1, 3])
    parser.add_argument("--kills", type=int, choices=range(3), default=2)
    args = parser.parse_args()
    options = [f"--{name}={getattr(args, name)}" for name in shared]
    print(f"plain PyTorch: {plain_step_s(args) * 1000:.1f} ms a step")
    for groups in args.groups:
        measure(groups, options, args.kills)


if __name__ == "__main__":
    main()
