"""Runs each test in a pytest of its own, with its own namespaces."""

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
        [*ISOLATED, *command, pyfuncitem.nodeid],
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
    assert "1 passed" in done.stdout
    return True
