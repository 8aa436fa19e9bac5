"""Audits real PyTorch runs from outside. See ../README.md."""

import argparse
import shutil
import sys
import warnings
from concurrent.futures import ProcessPoolExecutor, as_completed
from itertools import islice
from pathlib import Path

import torch
from operate import IS_GPU_FAKE, Operator, Shape, StuckError
from verdict import CHECKS, Record

FINDINGS_MAX = 3


def audit(folder: Path, seed: int, args: argparse.Namespace) -> tuple[str, list[str]]:
    if not args.recheck:
        shutil.rmtree(folder, ignore_errors=True)
        try:
            Operator(folder, seed, args.device).play(args.rounds)
        except StuckError as error:
            return "stuck", [str(error)]
    torch.set_num_threads(1)
    warnings.filterwarnings("ignore", message=".*lr_scheduler.step")
    record = Record(folder, Shape.of(seed), "cpu" if IS_GPU_FAKE else args.device)
    findings = [
        f"{check.__name__}: {finding}"
        for check in CHECKS
        for finding in islice(check(record), FINDINGS_MAX)
    ]
    return f"{len(record.log)} steps, {len(record.told)} answers to scripts", findings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0..6", metavar="A..B")
    parser.add_argument("--rounds", type=int, default=6, help="pairs of a command and a fault")
    parser.add_argument("--device", choices=["cpu", "cuda"], default="cpu")
    parser.add_argument("--jobs", type=int, default=2, help="runs side by side [default: 2]")
    parser.add_argument("--dir", type=Path, default=Path("runs/outside-pytorch"))
    parser.add_argument("--recheck", action="store_true", help="judge the records in --dir again")
    args = parser.parse_args()

    failed, seeds = 0, range(*map(int, args.seeds.split("..")))
    with ProcessPoolExecutor(args.jobs) as pool:
        folders = {seed: args.dir.resolve() / f"{args.device}-{seed}" for seed in seeds}
        runs = {pool.submit(audit, folders[seed], seed, args): seed for seed in seeds}
        for done in as_completed(runs):
            error = done.exception()
            summary, findings = ("the audit failed", [repr(error)]) if error else done.result()
            failed += bool(findings)
            verdict = f"{'FAIL' if findings else 'ok':4} {folders[runs[done]].name}: {summary}"
            print(verdict, *findings, sep="\n     ", flush=True)
    print(f"{len(seeds) - failed} of {len(seeds)} runs passed; their records are in {args.dir}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
