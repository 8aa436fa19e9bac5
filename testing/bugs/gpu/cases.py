#!/usr/bin/env python3
"""Common habits and troubles on one real GPU: cases.py [NAME...]. Run it from the project's root.

With DEVICE=cpu, or under testing/fakegpu/run, the cases that need no real GPU run too. LOGS names a folder for the logs.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

PROGRAM = os.environ.get("SPARELINE_PROGRAM", "target/release/spareline")
LIMIT_S, STEPS = int(os.environ.get("LIMIT_S", 150)), 60


def events(folder, kind, node="*"):
    lines = (
        line
        for file in folder.glob(f"run/history/{node}.jsonl")
        for line in file.read_text().split("\n")[:-1]
    )
    return [
        it
        for it in map(json.loads, (line for line in lines if line.endswith("}")))
        if it["event"] == kind
    ]


def train(folder, habit, trouble, options, faults=()):
    """Returns the exit status, or None if the run did not end."""
    folder.mkdir()
    options = f"--groups 3 --spares {1 + (habit == 'fsdp')} --hosts-per-group {1 + (habit == 'fsdp')} --checkpoint-every 25 {options}"
    command = [
        PROGRAM,
        "run",
        "--dir",
        folder / "run",
        "--python",
        sys.executable,
        *options.split(),
    ]
    command += [Path(__file__).with_name("train.py"), folder, habit, trouble]
    terminal, faults, deadline = (
        (folder / "terminal").open("a"),
        list(faults),
        time.time() + LIMIT_S,
    )

    def start():
        return subprocess.Popen(command, stdout=terminal, stderr=terminal, start_new_session=True)

    process = start()
    try:
        while process.poll() is None and time.time() < deadline:
            if faults and any(
                it["step"] >= faults[0][0] for it in events(folder, "committed", "c0")
            ):
                if faults.pop(0)[1] == "kill":
                    name = "h1"
                    os.kill(
                        next(
                            it["pid"]
                            for it in json.loads((folder / "run/nodes.json").read_text())
                            if it["name"] == name
                        ),
                        signal.SIGKILL,
                    )
                else:
                    os.killpg(process.pid, signal.SIGKILL)
                    process.wait()
                    time.sleep(3)
                    process = start()
            time.sleep(0.1)
        assert not faults or process.poll() != 0, "the run ended before its faults"
        return process.poll()
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def describe(folder, code):
    commits = {
        it["step"]: it["t"] for it in sorted(events(folder, "committed"), key=lambda it: -it["t"])
    }
    gap = max((b - a for a, b in pairwise(sorted(commits.values()))), default=0)
    skipped = {(it["group"], it["batch"]) for it in events(folder, "skipped")}
    evicted = [it.get("host") for it in events(folder, "fenced", "c0")]
    restores = {it["id"] for it in events(folder, "restore")}
    text = f"exit {code}, {len(commits)} steps, longest gap {gap:.1f} s, skipped {sorted(skipped)}, evicted {evicted}, {len(restores)} restores"
    return code == 0 and len(commits) == STEPS, gap, skipped, restores, text


def weights(folder):
    return sorted(it.name for it in folder.glob("weights-*"))


def habit(work, name):
    """A kill and a blackout change no bit of the result, since the run waits for all groups."""
    options = "--min-groups 3 --stored-sums sync"
    with ThreadPoolExecutor() as pool:
        calm = None if name == "flash" else pool.submit(train, work / "calm", name, "none", options)
        code = train(work / "struck", name, "none", options, [(12, "kill"), (40, "blackout")])
    has_ended, *_, text = describe(work / "struck", code)
    found = weights(work / "struck")
    is_same = len(found) == 1 + (name == "fsdp") and (
        calm is None or found == weights(work / "calm")
    )
    return has_ended and is_same, f"{text}; weights as without faults: {is_same}"


def trouble(work, name):
    """One bad batch is skipped, and one bad host is replaced, within 30 s and with no restore."""
    code = train(work / "it", "plain", name, "--min-groups 2")
    assert (work / "it/struck").exists(), "the trouble never came"
    has_ended, gap, skipped, restores, text = describe(work / "it", code)
    wanted = {(1, 20)} if name.endswith("-batch") else set()
    return has_ended and gap < 30 and not restores and skipped == wanted and len(
        weights(work / "it")
    ) == 1, text


CASES = {
    name: trouble
    for name in ("token-batch", "token-once", "memory-batch", "memory-once", "hang-once")
}
CASES |= {
    name: habit
    for name in ("plain", "flash", "bf16", "capturable", "workers", "fsdp", "compile", "graphs")
}


def judge(name):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as work:
        try:
            holds, text = CASES[name](Path(work), name)
            status = int(not holds)
        except AssertionError as error:
            status, text = 2, str(error)
        if logs := os.environ.get("LOGS"):
            shutil.copytree(
                work,
                Path(logs, name),
                ignore=shutil.ignore_patterns("nodes", "store"),
                dirs_exist_ok=True,
            )
    print(f"{name}: {('holds', 'BUG', 'could not be set up')[status]}: {text}", flush=True)
    return status


if __name__ == "__main__":
    if "--list" in sys.argv:
        sys.exit(print(*CASES, sep="\n"))
    sys.exit(
        max(ThreadPoolExecutor(int(os.environ.get("JOBS", 3))).map(judge, sys.argv[1:] or CASES))
    )
