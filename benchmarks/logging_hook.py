"""What a step pays for an `on_step` that only logs, and so keeps two deputies waiting.

    python benchmarks/logging_hook.py [--groups 4] [--steps 2000]

One run takes turns, every ten steps, between a hook that logs under `run.is_main` and one that does
nothing. The passes sleep, so all groups are equally fast and each wait of a deputy delays the step.
"""

import argparse
import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TURN_STEPS, PASS_S = 10, 0.02


def is_logged(step: int) -> bool:
    return step // TURN_STEPS % 2 == 0


def train(folder: Path, steps: int) -> None:
    import torch

    import spareline

    def on_step(commit: spareline.Commit) -> None:
        if is_logged(commit.step) and run.is_main:
            print(commit.step, commit.loss, file=log, flush=True)

    def train_step(batch: torch.Tensor) -> None:
        time.sleep(PASS_S)
        (loss := model(batch).square().mean()).backward()
        if commit := run.step(loss):
            ended_at[commit.step] = time.perf_counter()

    torch.manual_seed(0)
    model, ended_at = torch.nn.Linear(8, 8), dict[int, float]()
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=on_step)
    with (folder / "log").open("a") as log:
        run.train(train_step, lambda _: torch.randn(4, 8), steps=steps)
    if run.is_main:
        # A hook delays the step after it. The first steps of a main process have other deadlines.
        took = [
            (is_logged(step), 1000 * (end - start))
            for (step, start), (after, end) in itertools.pairwise(ended_at.items())
            if after == step + 1 and step > 200
        ]
        lines = []
        for name, average in ("median", statistics.median), ("mean", statistics.mean):
            idle, logging = (average(ms for it, ms in took if it == kind) for kind in (False, True))
            lines += [f"{name} step: {idle:.3f} ms idle, {logging:.3f} ms logging\n"]
            lines += [f"{name} cost: {logging - idle:.3f} ms\n"]
        (folder / "result").write_text("".join(lines))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=4)
    parser.add_argument("--steps", type=int, default=2000)
    parser.add_argument("--worker", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.worker:
        return train(args.worker, args.steps)
    with tempfile.TemporaryDirectory() as folder:
        command = [Path(sys.executable).with_name("spareline"), "run", "--dir", f"{folder}/run"]
        command += ["--groups", str(args.groups), "--spares", "0"]
        command += [__file__, "--worker", folder, "--steps", str(args.steps)]
        done = subprocess.run(command, capture_output=True, text=True)
        if done.returncode:
            sys.exit(done.stdout + done.stderr)
        print(Path(folder, "result").read_text(), end="")


if __name__ == "__main__":
    main()
