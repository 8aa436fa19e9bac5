"""Compares the three values of `global_batch`.

python benchmarks/global_batch/compare.py loss docs/images/global-batch.svg
python benchmarks/global_batch/compare.py time
"""

import argparse
import json
import subprocess
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from statistics import median

import torch

MODES = "elastic", "constant", "balanced"
KILLS, STEPS = [30, 110, 190], 300


def start(out: Path, mode: str, options: str, script: str) -> subprocess.Popen:
    out.mkdir()
    command = ["spareline", "run", f"--dir={out}/run", "--coordinators=1", *options.split()]
    command += ["--set", f"global_batch={mode}", Path(__file__).with_name("train.py"), out]
    with open(out / "output", "w") as output:
        return subprocess.Popen([*command, *script.split()], stdout=output, stderr=output)


def steps_of(out: Path) -> dict[int, list]:
    """The loss, the samples and the time of each."""
    text = file.read_text() if (file := out / "steps.jsonl").exists() else ""
    return {step: rest for step, *rest in map(json.loads, text.split("\n")[:-1])}


def train(out: Path, mode: str, kills: list[int]) -> tuple[dict[int, list], torch.Tensor]:
    script = f"--steps {STEPS} --device-s 0.02 --faults {' '.join(map(str, kills))}"
    if start(out, mode, f"--groups 4 --min-groups {1 if kills else 4}", script).wait():
        raise SystemExit((out / "output").read_text())
    return steps_of(out), torch.load(out / "weights.pt").detach()


def plot_losses(folder: Path, image: Path) -> None:
    import matplotlib.pyplot as plt

    plt.rcParams.update({"svg.fonttype": "none", "font.size": 9, "lines.linewidth": 0.8})
    figure, axes = plt.subplots(2, 3, figsize=(10, 5), sharex=True, sharey="row", layout="tight")
    for mode, (top, bottom) in zip(MODES, axes.T, strict=True):
        calm, calm_weights = train(folder / f"{mode}-calm", mode, [])
        struck, weights = train(folder / mode, mode, KILLS)
        steps = sorted(calm.keys() & struck.keys())
        gaps = [abs(struck[it][0] - calm[it][0]) for it in steps]
        samples = [sum(it[1] for it in each.values()) for each in (struck, calm)]
        print(
            f"{mode}: {samples[0]} of {samples[1]} samples, a loss is off by {max(gaps):.1e}, "
            f"and a weight by {(weights - calm_weights).abs().max():.1e}"
        )
        top.plot(steps, [calm[it][0] for it in steps], color="0.7", lw=2.5, label="no faults")
        top.plot(steps, [struck[it][0] for it in steps], color="C0", label="three kills")
        top.set_title(f'global_batch = "{mode}"')
        bottom.plot(steps, gaps, color="C3")
        bottom.set_yscale("symlog", linthresh=1e-7)
        bottom.set(xlabel="step", ylim=(-3e-8, 1))
        for kill in KILLS:
            bottom.axvline(kill, color="0.5", ls=":")
    axes[0, 0].set_ylabel("loss")
    axes[0, 0].legend()
    axes[1, 0].set_ylabel("difference")
    figure.savefig(image, metadata={"Date": None} if image.suffix == ".svg" else None)


def time_steps(folder: Path, groups: int) -> None:
    """The groups that freeze in steps 12 and 24 never return."""
    script = "--steps 99 --microbatches 16 --rows 1 --device-s 0.1 --signal SIGSTOP --faults 12 24"
    print("| global_batch | All groups | One out | Two out | The step of the first fault |")
    for mode in MODES:
        with start(out := folder / mode, mode, f"--groups {groups}", script) as launcher:
            while launcher.poll() is None and 34 not in steps_of(out):
                time.sleep(0.5)
            launcher.kill()
        took = {b: end[2] - begin[2] for (_, begin), (b, end) in pairwise(steps_of(out).items())}
        usual = [median(took[it] for it in range(first, first + 8)) for first in (4, 15, 27)]
        print("|", " | ".join([mode, *(f"{it:.3f} s" for it in [*usual, took[12]])]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("loss").add_argument("image", type=Path)
    commands.add_parser("time").add_argument("--groups", type=int, default=9)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        if args.command == "loss":
            plot_losses(Path(folder), args.image)
        else:
            time_steps(Path(folder), args.groups)


if __name__ == "__main__":
    main()
