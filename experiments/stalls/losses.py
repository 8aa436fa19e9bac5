"""Accounts for the goodput that a drill has lost: by its usual step, its stalls and its absences.

python3 experiments/stalls/losses.py DRILL_FOLDER

Stalls are listed as SECOND:MILLISECONDS, and absences as GROUP@SECOND:STEPS.
"""

import json
import sys
from itertools import groupby, pairwise
from pathlib import Path

from long_steps import read_lines


def main(folder: Path) -> None:
    report = json.loads((folder / "report.json").read_text())
    ideal, median, groups = report["ideal_step_s"], report["median_gap_s"], report["run"]["groups"]
    events = [it for path in folder.glob("history/c*.jsonl") for it in read_lines(path)]
    commits = {}
    for event in sorted(events, key=lambda it: it["t"]):
        if event["event"] == "committed":
            commits.setdefault(event["step"], event)
    began = commits[1]["t"]
    steps = [
        (before["t"] - began, after["t"] - before["t"] - median, after["groups"])
        for before, after in pairwise(commits.values())
    ]
    seconds = {
        "step": len(steps) * (median - ideal),
        "stalls": report["duration_s"] - len(steps) * median,
        "absences": sum(groups - len(present) for *_, present in steps) * ideal / groups,
    }
    shares = (f"{name} {100 * it / report['duration_s']:.2f}" for name, it in seconds.items())
    print(f"{report['run']['name']} {100 * report['goodput']:.2f}%, lost:", *shares)
    print(f"median {median * 1000:.1f} ms, ideal {ideal * 1000:.1f}")
    print(*(f"{at:.0f}:{stall * 1000:.0f}" for at, stall, _ in steps if abs(stall) > ideal / 25))
    for group in range(groups):
        for is_present, run in groupby(steps, key=lambda it: group in it[2]):
            if not is_present:
                starts = [at for at, *_ in run]
                print(f"g{group}@{starts[0]:.0f}:{len(starts)}", end=" ")
    print()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
