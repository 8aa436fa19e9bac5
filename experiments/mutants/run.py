"""Runs the mutants of cargo-mutants against the unit tests, and the survivors in the simulator.

usage: run.py MUTANTS.json FOLDER JOBS [PART PARTS]

cargo-mutants would build the simulator for every mutant, though half of them fail a unit test.
"""

import json
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue

mutants, folder, jobs = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]), sys.argv[3]
part, parts = map(int, sys.argv[4:] or (0, 1))
# These are slow, and test placement or the simulator itself.
SLOW = "domains_get_whole moves_do_no_harm completes_as_many a_seed_replays threads_change"
SLOW += " without_the_generation without_the_wait without_the_second without_the_rejoin"
SKIPPED = " ".join(f"--skip {name}" for name in SLOW.split())


def stages(file: str) -> dict[str, tuple[str, str]]:
    crate = "host" if file.startswith("crates/host") else "coordinator"
    unit = f"cargo test -p spareline-{crate}-core --lib --target-dir=unit"
    simulator = "cargo test -p spareline-sim --test '*' --target-dir=sim"
    return {"unit": (unit, "0"), "simulator": (simulator, "2")}


def run(tree: Path, command: str, level: str, seconds: int) -> subprocess.CompletedProcess:
    environment = os.environ | {"CARGO_PROFILE_DEV_OPT_LEVEL": level, "INSTA_UPDATE": "no"}
    environment |= {"PROPTEST_CASES": "32", "PROPTEST_MAX_SHRINK_ITERS": "0"}
    # The simulator maps gigabytes that it never touches, so its memory must not be limited.
    limited = f"timeout -s KILL {seconds} {command}"
    return subprocess.run(
        limited, shell=True, cwd=tree, env=environment, capture_output=True, text=True, check=False
    )


def test(tree: Path, file: str) -> str:
    for stage, (command, level) in stages(file).items():
        if run(tree, f"{command} --no-run", level, 1200).returncode:
            return "unviable"
        done = run(tree, f"{command} -- {SKIPPED}", level, 200 if stage == "unit" else 900)
        if done.returncode:
            lines = done.stdout.splitlines()
            failed = [line.split()[1] for line in lines if line.endswith("FAILED")]
            return f"{stage}: {failed[0] if failed else 'a timeout or a crash'}"
    return "survived"


def try_mutant(mutant: dict) -> None:
    tree = idle.get()
    # The second file name in a diff of cargo-mutants is a description.
    diff = re.sub(r"^--- (.*)\n\+\+\+ .*", r"--- \1\n+++ \1", mutant["diff"], flags=re.MULTILINE)
    subprocess.run(["patch", "-sp0"], input=diff, cwd=tree, text=True, check=True)
    print(f"{test(tree, mutant['file'])}\t{mutant['name']}", flush=True)
    subprocess.run(["patch", "-Rsp0"], input=diff, cwd=tree, text=True, check=True)
    idle.put(tree)


idle: Queue[Path] = Queue()
for file in ["crates/host", "crates/coordinator"]:
    assert test(folder, file) == "survived", "the tests must pass without a mutant"
for job in range(int(jobs)):
    idle.put(shutil.copytree(folder, f"{folder}.{job}"))
with ThreadPoolExecutor(int(jobs)) as pool:
    list(pool.map(try_mutant, mutants[part::parts]))
