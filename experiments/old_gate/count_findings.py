"""Sorts the failures of a simulator campaign by the fault that caused them.

Usage: spareline-sim --seeds 0..40000 | python count_findings.py PATH/TO/spareline-sim

Each failing seed is traced again, and the faults in its trace decide its row. README.md says which
commit to build.
"""

import collections
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

CRASH = re.compile(r"FAULT \d+: Crash \{ node: (c\d), disk: (\w+)")


def lost_commit(trace: str, what: str) -> str:
    trace = trace[: trace.index(" are lost")]
    crashes = list(CRASH.finditer(trace))
    bad = [crash for crash in crashes if crash[2] != "Kept"][-1]
    since = trace[bad.start() :]
    steps = int(re.findall(r"with (\d+) steps", what)[0])
    loss = ["no step", "one step", "several steps"][min(steps, 2)]
    if bad[2] != "Empty":
        return f"{bad[2].lower()} disk loses entries, with {loss}"
    if f"node: {bad[1]}, disk: Kept" in since:
        return "empty disk that restarts again loses entries"
    if "Stray" in since:
        return "empty disk and a stray host lose entries"
    return "empty disk loses entries"


def finding(simulator: str, line: str) -> tuple[str, str]:
    seed, rule, what = re.findall(r"seed (\d+): (\w+) at \S+ s: (.*)", line)[0]
    command = [simulator, "--seed", seed, "--trace"]
    trace = subprocess.run(command, capture_output=True, text=True, check=False).stdout
    row = f"{rule}: " + re.sub(r"\d+", "N", what)
    if rule == "Commit":
        row = lost_commit(trace, what)
    elif "shown lost entry" in what:
        backups = trace.split("every disk is backed up")
        endings = re.findall(r"Ended\(Stopped|Resumed", "".join(backups[:-1]))
        if endings[-1:] == ["Ended(Stopped"]:
            row += " (backup of a stopped run)"
    elif rule == "Progress" and "Stray" in trace.split("HEALED")[-1]:
        row += " (with a stray host)"
    elif rule == "Checkpoint":
        row += "".join(f" ({fault})" for fault in ["StoreAbsent", "DiskFull"] if fault in trace)
    return row, seed


def main() -> None:
    failures = [line for line in sys.stdin if line.startswith("seed")]
    rows = collections.defaultdict(list)
    with ThreadPoolExecutor(6) as pool:
        for row, seed in pool.map(lambda line: finding(sys.argv[1], line), failures):
            rows[row].append(seed)
    for row, seeds in sorted(rows.items()):
        print(f"{len(seeds):5}  first seed {seeds[0]:>6}  {row}")


if __name__ == "__main__":
    main()
