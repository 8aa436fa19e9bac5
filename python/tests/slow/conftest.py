"""Runs each test in a pytest of its own, with its own namespaces and its worker's cores."""

import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from cluster import Lab
from cluster.network import ISOLATED

# Names the test's folder, in the pytest that is isolated.
FOLDER = "ISOLATED_TEST_FOLDER"


@pytest.fixture
def lab(tmp_path):
    with closing(Lab(Path(os.environ.get(FOLDER, tmp_path)))) as lab:
        yield lab


def own_cores() -> str:
    """A share of the cores for each of pytest's workers, since many tests measure a stall."""
    cores = sorted(os.sched_getaffinity(0))
    shares = min(max(1, len(cores) // 2), int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1")))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return ",".join(map(str, cores[worker % shares :: shares]))


def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> bool | None:
    if FOLDER in os.environ:
        return None
    if subprocess.run([*ISOLATED, "true"]).returncode:
        assert not os.environ.get("CI"), "these tests need namespaces, `unshare` and `ip`"
        pytest.skip("these tests need namespaces, `unshare` and `ip`")
    folder = pyfuncitem.funcargs["lab"].dir
    # Without the conftest.py above this one, which imports PyTorch.
    command = [sys.executable, "-m", "pytest", f"--confcutdir={Path(__file__).parent}", "-qs"]
    command += ["--disable-plugin-autoload", "-pno:cacheprovider", f"--basetemp={folder / 'tmp'}"]
    done = subprocess.run(
        ["taskset", "--cpu-list", own_cores(), *ISOLATED, *command, pyfuncitem.nodeid],
        cwd=pyfuncitem.config.rootpath,
        env=os.environ
        | {FOLDER: str(folder), "HF_HOME": str(folder / "hf"), "HF_HUB_OFFLINE": "1"},
        capture_output=True,
        text=True,
        timeout=900,
    )
    if done.returncode:
        pytest.fail(f"{done.stdout}{done.stderr}\nThe logs are in {folder}", pytrace=False)
    print(done.stdout, done.stderr)
    if "1 xfailed" in done.stdout:
        pytest.xfail(pyfuncitem.get_closest_marker("xfail").kwargs["reason"])
    # A bug that depends on timing need not show. A strict mark has failed above.
    assert "1 passed" in done.stdout or "1 xpassed" in done.stdout
    return True
