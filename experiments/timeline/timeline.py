"""Prints when each stage of a step is over, in ms after the slowest host's end of compute."""

import sys
from array import array
from bisect import bisect
from collections import defaultdict
from pathlib import Path
from statistics import mean, median

#: By the tags of trace.patch.
STAGES = {"p": "parts", "r": "added", "v": "voted", "B": "commit", "n": "told", "c": "computing"}
END_OF_COMPUTE, COMMIT = "C", "B"


def read(folder: Path) -> list[tuple[float, str]]:
    events = []
    for path in folder.iterdir():
        words = array("Q", path.read_bytes())
        end = min(2 + words[0], len(words))
        events += [(words[at] / 1e6, chr(words[at + 1] & 255)) for at in range(2, end, 2)]
    return sorted(events)


def main() -> None:
    events, variants = read(Path(sys.argv[1])), sys.argv[2].split("/")
    commits = [time for time, tag in events if tag == COMMIT]
    ends: dict[tuple[str, str], list[float]] = defaultdict(list)
    # In the first turn of each variant, connections are made.
    for step in range(len(variants) + 3, len(commits)):
        edges = [bisect(events, (mean(commits[at : at + 2]), "")) for at in (step - 2, step - 1)]
        last = {tag: time for time, tag in events[edges[0] : edges[1]]}
        for tag in STAGES:
            ends[variants[step % len(variants)], tag].append(last[tag] - last[END_OF_COMPUTE])
    print(f"{'':12}", *(f"{name:>10}" for name in STAGES.values()))
    for variant in variants:
        print(f"{variant:12}", *(f"{median(ends[variant, tag]):10.1f}" for tag in STAGES))


if __name__ == "__main__":
    main()
