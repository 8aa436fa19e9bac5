"""Cuts the power of a real file system under a noisy run, and demands that no applied step changes.

    sudo unshare --mount .venv/bin/python experiments/power_cuts_on_ext4.py [CUTS [GROUPS]]

The run lives on ext4 in a loop device. At a random moment that file system is shut down without
its journal or its cache being written, and every process is killed. The next mount recovers it.
The run saves every few steps, so most sums are written over those of retired steps.
"""

import fcntl
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

TESTS = Path(__file__).parents[1] / "python/tests"
sys.path.insert(0, str(TESTS))

from cluster import Cluster, is_running, wait  # noqa: E402
from test_stored_sums import digests  # noqa: E402

SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
cuts, groups = map(int, [*sys.argv[1:], *["10", "2"][len(sys.argv) - 1 :]])
options = f"--groups {groups} --min-groups {groups} --spares 0 --checkpoint-every 6"


def cut_power(disk: Path) -> None:
    assert disk.is_mount(), "this would shut down another file system"
    folder = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(folder, SHUTDOWN, WITHOUT_FLUSH)
    os.close(folder)


def begin(cluster: Cluster, history: Path) -> None:
    """Moves the record of what was applied off the disk, since that must outlast the cuts."""
    cluster.launch(options, TESTS / "halves_script.py")
    cluster.train(groups)
    cluster.black_out()
    shutil.move(cluster.dir / "history", history)
    (cluster.dir / "history").symlink_to(history)
    subprocess.run(["sync", "--file-system", cluster.dir], check=True)


def train_and_cut(cluster: Cluster, disk: Path) -> None:
    goal = max(cluster.commits(), default=0) + random.randint(20, 30)
    cluster.launch(options, TESTS / "halves_script.py")
    cluster.until("it had trained", lambda: max(cluster.commits(), default=0) > goal)
    redone, pids = cluster.status()["redone_steps"], cluster.pids().values()
    time.sleep(random.uniform(0, 0.3))
    spares = len(list(disk.glob("run/nodes/*/sums/*/spare-*")))
    cut_power(disk)
    cluster.close()
    wait(lambda: not any(map(is_running, pids)), 60)
    changed = [key for key, found in digests(cluster).items() if len(found) > 1]
    print(f"cut after step {max(cluster.commits())} with {spares} spare files;", end=" ")
    print(f"{redone} steps were redone, and {len(changed)} have changed", flush=True)
    assert not redone and not changed


with tempfile.TemporaryDirectory() as scratch:
    out = Path(scratch)
    image, disk, history = out / "image", out / "disk", out / "history"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "1500M"], check=True)
    for _ in range(cuts):
        subprocess.run(["mount", "-o", "loop", image, disk], check=True)
        try:
            with closing(Cluster(out, "disk/run")) as cluster:
                if not history.exists():
                    begin(cluster, history)
                train_and_cut(cluster, disk)
        finally:
            # A killed process closes its files only when its last thread has ended.
            assert wait(lambda: subprocess.run(["umount", "-q", disk]).returncode == 0, 60, 0.5)
