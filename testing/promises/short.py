#!/usr/bin/env python3
"""The part of the check that CI runs: fixed rounds with simulated hosts. Only the breaches of open bugs may show."""

import json
import re
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

import check

# The promise that each open bug breaks, and what its findings say.
EXPECTED_FAILURES = {"promises-10": ("B12", r"^`bare-majority`.*after a kill of a majority")}
# With slow steps, retention does not remove a checkpoint before the checker has looked for its files.
COMMON = {"step_s": 0.3, "parameters": 2000, "burners": 0, "fault": "kill", "ending": "stop"}
SEEDS = {
    1003: ("races", {"rounds": ["race"] * 3, "ending": "late-host"}),
    1005: ("operators", {"rounds": ["held_amid_faults", "blackout", "minority_fails"]}),
    1010: ("operators", {"rounds": ["no_majority"], "majority_fault": "kill"}),
    1015: ("machines", {"rounds": ["one_disk_is_lost", "rolling_restart"]}),
}


def open_bug_of(promise, finding):
    bugs = EXPECTED_FAILURES.items()
    return next(
        (bug for bug, (it, text) in bugs if it == promise and re.search(text, finding)), None
    )


def passes(seed, folder):
    family, changes = SEEDS[seed]
    verdict = check.run_seed(seed, folder / str(seed), 0, json.dumps(COMMON | changes), family)
    if not verdict:
        return False
    check.show(f"seed {seed} ({family})", verdict)
    bugs = {
        open_bug_of(promise, it)
        for promise, findings in verdict["broken"].items()
        for it in findings
    }
    for bug in bugs - {None}:
        print(f"    {bug} is expected to fail", flush=True)
    return verdict["is_complete"] and None not in bugs


def main():
    folder = Path(tempfile.mkdtemp(prefix="promises"))
    with ThreadPoolExecutor(len(SEEDS)) as pool:
        if not all(list(pool.map(passes, SEEDS, [folder] * len(SEEDS)))):
            sys.exit(f"The check has failed. Its records are in {folder}.")
    shutil.rmtree(folder)


if __name__ == "__main__":
    main()
