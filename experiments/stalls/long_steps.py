"""Lists the long steps of a drill, each with the faults and the evictions that led up to it.

python3 experiments/stalls/long_steps.py DRILL_FOLDER [SHORTEST_STALL_MS]
"""

import json
import statistics
import sys
from itertools import pairwise
from pathlib import Path


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]


def main(folder, shortest_ms):
    events = [it for path in folder.glob("history/c*.jsonl") for it in read_lines(path)]
    events.sort(key=lambda it: it["t"])
    commits, evictions = {}, {}
    for event in events:
        if event["event"] == "committed":
            commits.setdefault(event["step"], event)
        elif event["event"] == "fenced":
            evictions.setdefault((event["index"], event["host"]), event)
    faults = [it for it in read_lines(folder / "faults.jsonl") if not it["undo"]]
    steps = list(pairwise(commits.values()))
    began = commits[1]["t"]
    median = statistics.median(after["t"] - before["t"] for before, after in steps)
    groups = max(len(it["groups"]) for it in commits.values())
    absent = sum(groups - len(after["groups"]) for _, after in steps) / groups
    stalled = sum(after["t"] - before["t"] - median for before, after in steps)
    print(f"median {median * 1000:.1f} ms, stalls {stalled:.2f} s, absences {absent:.2f} steps")
    for before, after in steps:
        start, stop = before["t"], after["t"]
        stall_ms = (stop - start - median) * 1000
        if stall_ms >= shortest_ms:
            recent = [it for it in faults if start - median < it["t"] < stop]
            causes = [f"{it['do']} {it['t'] - start:+.2f}" for it in recent]
            reasons = [it["why"] for it in evictions.values() if start < it["t"] < stop]
            print(f"{start - began:.0f} s: {stall_ms:.0f} ms", *causes, *reasons[:2], sep="; ")


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]) if len(sys.argv) > 2 else 60)
