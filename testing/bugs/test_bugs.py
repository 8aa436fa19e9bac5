"""Runs each case of the folders beside this file. See README.md."""

import os
import subprocess
import sys
from functools import cache
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# The other cases of `gpu` need a real one.
ON_THE_FAKE_GPU = ["gpu/token-batch", "gpu/token-once", "gpu/memory-batch"]
# This bug needs the oldest PyTorch that is supported, which the make targets install.
PYTHON_OF = {"gradients/unbatched-sends": ROOT / ".venv/torch-2.11/bin/python"}
# With 127.0.0.1 alone, `getent ahostsv4` finds no address.
SET_UP = "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && ip address add 127.0.0.2/8 dev lo"
# No packet leaves these namespaces, no two cases want the same port, and no process is left behind.
# The shell stays, to reap orphans.
ISOLATED = [
    *["setpriv", "--pdeathsig", "KILL"],
    *["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"],
    *["--map-root-user"] * (os.getuid() != 0),
    *["bash", "-c", f'{SET_UP} && "$@"; exit $?', "-"],
]


def all_cases() -> list[str]:
    areas = sorted(file.parent.name for file in HERE.glob("*/cases.py"))
    return ON_THE_FAKE_GPU + [case for area in areas if area != "gpu" for case in cases_of(area)]


def cases_of(area: str) -> list[str]:
    command = [sys.executable, HERE / area / "cases.py", "--list"]
    lines = subprocess.check_output(command, cwd=ROOT, text=True).splitlines()
    return [f"{area}/{line.split()[0].rstrip(':')}" for line in lines]


@cache
def own_cores() -> list[str]:
    """A share of the cores for each of pytest's workers, since many cases measure a stall."""
    cores = sorted(os.sched_getaffinity(0))
    workers = min(len(cores), int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return [str(core) for core in cores[worker % workers :: workers]]


@pytest.mark.parametrize("case", all_cases())
def test_a_fixed_bug(case: str) -> None:
    if subprocess.run([*ISOLATED, "true"]).returncode:
        assert not os.environ.get("CI"), "the cases need namespaces, `unshare` and `ip`"
        pytest.skip("the cases need namespaces, `unshare` and `ip`")
    area, name = case.split("/")
    python = Path(PYTHON_OF.get(case, sys.executable))
    command = ["env", f"PATH={python.parent}:{os.environ['PATH']}", python]
    command += [HERE / area / "cases.py", name]
    if area == "gpu":
        command.insert(0, ROOT / "testing/fakegpu/run")
    command = ["taskset", "--cpu-list", ",".join(own_cores()), *ISOLATED, *command]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stdout + done.stderr
