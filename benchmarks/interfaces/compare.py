"""Times each way of using Spareline against its plain form, with default settings.

    python benchmarks/interfaces/compare.py --torchtitan .venv/torchtitan

The two forms take turns. Each trains a Llama on two processes of one thread, with accumulation,
clipping that takes effect, a schedule and evaluations, and both must end with the same weights.
It needs about five idle cores. Each script in this folder has both forms of one interface.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from itertools import pairwise, product
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

import torch

SCRIPTS = {
    "train": "own_loop.py",
    "batches": "own_loop.py",
    "stream": "own_loop.py",
    "huggingface": "with_huggingface.py",
    "lightning": "with_lightning.py",
    "torchtitan": "with_torchtitan.py",
}
SIZES = "small", "large"
PROCESSES = 2
WARMUP_STEPS = 3
#: The two forms add in different orders. This is a share of how far training has moved the weights.
WEIGHTS_WITHIN = 0.01
# What a Spareline host sets for itself with `mallopt`. It saves any system page faults.
ENVIRONMENT = {
    "MALLOC_TOP_PAD_": str(64 << 20),
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(2**31 - 1),
    "OMP_NUM_THREADS": "1",
    "GLOO_SOCKET_IFNAME": "lo",
    "HF_HUB_OFFLINE": "1",
}


class Result(NamedTuple):
    steps_s: list[float]
    #: Of the process with the most: the passes beyond one for each step, before step 1 and after.
    warmup_passes: int
    extra_passes: int
    #: A sample of how far each weight has moved.
    change: torch.Tensor


def run(args: argparse.Namespace, interface: str, size: str, system: str) -> Result:
    with tempfile.TemporaryDirectory() as name:
        out, tools = Path(name), Path(sys.executable).parent
        if system == "plain":
            command = [tools / "torchrun", "--standalone", "--local-addr", "127.0.0.1"]
            command += ["--nproc-per-node", PROCESSES]
        else:
            command = [tools / "spareline", "run", "--groups", PROCESSES, "--dir", out / "run"]
            command += ["--min-groups", PROCESSES]  # So that both forms train on the same batches.
        command += [Path(__file__).with_name(SCRIPTS[interface])]
        command += [out, interface, size, system, args.steps, args.evaluate_every]
        environment = os.environ | ENVIRONMENT
        if interface == "torchtitan" and args.torchtitan:
            environment["PYTHONPATH"] = str(args.torchtitan.resolve())
        with (out / "output").open("w") as log:
            job = subprocess.run(list(map(str, command)), env=environment, stdout=log, stderr=log)
        if job.returncode:
            sys.exit(f"{(out / 'output').read_text()}\nerror: {system} {interface} failed")
        return read(out, args.steps)


def read(out: Path, steps: int) -> Result:
    """A step lasts until the last process begins its first pass for the next one."""
    began: dict[int, float] = defaultdict(float)
    warmups = extras = 0
    for file in out.glob("passes.*"):
        lines = map(str.split, file.read_text().splitlines())
        passes = [(int(step), float(at)) for step, at in lines]
        for step, at in dict(reversed(passes)).items():
            began[step] = max(began[step], at)
        own_warmups = sum(step == 0 for step, _ in passes)
        warmups = max(warmups, own_warmups)
        extras = max(extras, len(passes) - own_warmups - steps)
    starts = [began[step] for step in range(WARMUP_STEPS + 1, steps + 1)]
    steps_s = [later - earlier for earlier, later in pairwise(starts)]
    return Result(steps_s, warmups, extras, torch.load(out / "change.pt"))


def compare(args: argparse.Namespace, interface: str, size: str) -> str:
    """Returns a row of the table."""
    turns = []
    for turn in range(args.turns):
        order = ("spareline", "plain") if turn % 2 else ("plain", "spareline")
        results = {system: run(args, interface, size, system) for system in order}
        plain, ours = results["plain"], results["spareline"]
        apart = float((ours.change - plain.change).norm() / plain.change.norm())
        if not apart <= WEIGHTS_WITHIN:
            sys.exit(f"error: the weights of {interface}, {size} are {apart:.2g} apart")
        for system, result in results.items():
            laps = " ".join(f"{1000 * each:.0f}" for each in result.steps_s)
            print(f"{interface}, {size}, {system}: {laps} ms", file=sys.stderr, flush=True)
        turns.append((plain, ours, apart))
    ratios = [mean(ours.steps_s) / mean(plain.steps_s) for plain, ours, _ in turns]
    typical = median(median(ours.steps_s) / median(plain.steps_s) for plain, ours, _ in turns)
    plain_ms = 1000 * median(mean(plain.steps_s) for plain, _, _ in turns)
    extras = max(ours.extra_passes for _, ours, _ in turns)
    return (
        f"{interface:<12}{size:<6}{plain_ms:>9.0f}{median(ratios):>7.3f}{min(ratios):>7.3f}"
        f"{max(ratios):>7.3f}{typical:>9.3f}{turns[0][1].warmup_passes:>9}{extras:>6}"
        f"{max(apart for *_, apart in turns):>9.0e}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--interfaces", nargs="+", choices=SCRIPTS, default=list(SCRIPTS))
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=SIZES)
    parser.add_argument("--steps", type=int, default=24)
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--evaluate-every", type=int, default=10, metavar="STEPS")
    parser.add_argument("--torchtitan", type=Path, help="its folder, if it is installed apart")
    args = parser.parse_args()
    rows = [compare(args, *each) for each in product(args.interfaces, args.sizes)]
    print(
        "The mean step against plain's, by turn; the median step; passes; how far weights differ."
    )
    print("interface   size   plain ms median   best  worst  typical warm-ups extra  weights")
    print(*rows, sep="\n")


if __name__ == "__main__":
    main()
