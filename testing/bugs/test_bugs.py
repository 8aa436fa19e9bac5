"""Runs each case of the folders beside this file. See README.md."""

import os
import subprocess
import sys
import tomllib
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


class BugShows(Exception):
    pass


def all_cases() -> list[str]:
    areas = sorted(file.parent.name for file in HERE.glob("*/cases.py"))
    return ON_THE_FAKE_GPU + [case for area in areas if area != "gpu" for case in cases_of(area)]


def cases_of(area: str) -> list[str]:
    command = [sys.executable, HERE / area / "cases.py", "--list"]
    lines = subprocess.check_output(command, cwd=ROOT, text=True).splitlines()
    # Only `scripts` begins its lines with the bug's id.
    return [f"{area}/{line.split()[area == 'scripts'].rstrip(':')}" for line in lines]


def expected_failures() -> list:
    bugs = tomllib.loads((HERE / "open.toml").read_text())
    return [
        pytest.param(case, id=case, marks=mark(bug, is_strict=key == "always"))
        for bug, cases in bugs.items()
        for key in ("always", "sometimes")
        for case in cases.get(key, [])
    ]


def mark(bug: str, *, is_strict: bool) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=bug, raises=BugShows, strict=is_strict)


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    still_open = expected_failures()
    if metafunc.function is test_an_open_bug:
        metafunc.parametrize("case", still_open)
    else:
        names = {it.id for it in still_open}
        metafunc.parametrize("case", [it for it in all_cases() if it not in names])


@cache
def own_cores() -> list[str]:
    """A share of the cores for each of pytest's workers, since many cases measure a stall."""
    cores = sorted(os.sched_getaffinity(0))
    workers = min(len(cores), int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return [str(core) for core in cores[worker % workers :: workers]]


def run(case: str) -> None:
    if subprocess.run([*ISOLATED, "true"]).returncode:
        assert not os.environ.get("CI"), "the cases need namespaces, `unshare` and `ip`"
        pytest.skip("the cases need namespaces, `unshare` and `ip`")
    area, name = case.split("/")
    if name.startswith("slurm-") and area == "security" and os.getuid() != 0:
        pytest.skip("a second user needs root")
    python = Path(PYTHON_OF.get(case, sys.executable))
    command = ["env", f"PATH={python.parent}:{os.environ['PATH']}", python]
    command += [HERE / area / "cases.py", name]
    if area == "gpu":
        command.insert(0, ROOT / "testing/fakegpu/run")
    command = ["taskset", "--cpu-list", ",".join(own_cores()), *ISOLATED, *command]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, timeout=900)
    print(done.stdout, done.stderr)
    # An exception in the case itself gives the status 1 too.
    if done.returncode == 1 and "BUG" in done.stdout:
        raise BugShows(done.stdout.strip())
    assert done.returncode == 0, "the case could not be set up"


def test_an_open_bug(case):
    run(case)


def test_a_fixed_bug(case):
    run(case)
