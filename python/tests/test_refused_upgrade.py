"""A run that this release cannot take over stays as its own release has left it."""

import subprocess
import tarfile
from pathlib import Path

from cluster import PROGRAM

ARCHIVE = Path(__file__).with_name("stored_runs") / "bbd3c4f0-unsharded.tar.xz"


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_refused_upgrade_changes_no_file(tmp_path: Path):
    with tarfile.open(ARCHIVE) as archive:
        # Debian 12 has Python 3.11.2, whose `extractall` takes no filter.
        archive.extraction_filter = getattr(tarfile, "tar_filter", None)
        archive.extractall(tmp_path)
    (stopped,) = tmp_path.glob("*/nodes/c1/stopped.cbor")
    stopped.unlink()  # As if that coordinator had been killed.
    before = contents(run := stopped.parents[2])
    command = [PROGRAM, "run", "--dir", run, ARCHIVE.with_name("script.py"), tmp_path]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert done.returncode == 2 and "start the release that wrote it" in done.stderr, done.stderr
    assert contents(run) == before
