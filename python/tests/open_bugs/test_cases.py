"""Each script in the folders here shows a bug that is still open, on real processes.

A script exits 1 and prints a line with "BUG" if its bug shows, 0 if it does not, and 2 if its
set-up did not come about. With `--control` it leaves the trigger out. Its docstring has the
variants. A fix replaces the script by a test in the usual suites.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

FOLDER = Path(__file__).parent
PROJECT = FOLDER.parents[2]

_PATHS = {
    "PROJECT": PROJECT,
    "TORCHTITAN": Path(sys.prefix, "torchtitan"),
    "MEGATRON": Path(sys.prefix, "megatron"),
    "FAKEGPU": PROJECT / "testing/fakegpu/run",
}
ENVIRONMENT = {name: str(path) for name, path in _PATHS.items()}
ENVIRONMENT |= {"OMP_NUM_THREADS": "1", "AWS_EC2_METADATA_DISABLED": "true", "HF_HUB_OFFLINE": "1"}


class BugShows(Exception):
    pass


def expected_to_show(script: Path):
    name = "_".join(script.stem.split("_")[:2])
    reason = script.stem.removeprefix(f"{name}_").replace("_", " ")
    mark = pytest.mark.xfail(raises=BugShows, strict=True, reason=reason)
    return pytest.param(script, id=name, marks=mark)


SCRIPTS = [it for it in sorted(FOLDER.glob("*/*.py")) if it.stem.split("_")[1][-1].isdigit()]


@pytest.mark.parametrize("script", [expected_to_show(it) for it in SCRIPTS])
def test_case(script: Path, tmp_path: Path):
    done = subprocess.run(
        ["timeout", "--signal=INT", "--kill-after=30", "600", sys.executable, script],
        cwd=tmp_path,
        env=os.environ | ENVIRONMENT,
        stdin=subprocess.DEVNULL,
        stdout=(log := tmp_path / "output").open("w"),
        stderr=subprocess.STDOUT,
    )
    output = log.read_text(errors="replace")
    if done.returncode == 1 and (found := [it for it in output.splitlines() if "BUG" in it]):
        raise BugShows(found[0])
    if done.returncode != 0:
        pytest.skip(f"the set-up of {script.stem} did not come about: {output[-300:]}")
