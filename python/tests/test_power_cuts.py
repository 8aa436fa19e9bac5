"""What a command has confirmed survives a power cut that drops all that was not synced."""

import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
import torch
from safetensors.torch import save_file

from cluster import SPARELINE, Cluster
from cluster.power import Disk
from test_preemption import stored_step
from test_stored_sums import digests

OPTIONS = "--groups 2 --spares 0 --coordinators 1 --checkpoint-every 0"


@pytest.fixture
def disk(tmp_path: Path) -> Disk:
    return Disk(tmp_path)


@pytest.fixture
def cluster(tmp_path: Path, disk: Disk) -> Iterator[Cluster]:
    with closing(Cluster(tmp_path, f"{disk.path.name}/runs/new")) as cluster:
        cluster.prefix = disk.prefix
        yield cluster


@pytest.mark.parametrize("are_left_over", [False, True], ids=["new folders", "left-over folders"])
def test_a_confirmed_checkpoint_and_its_run_survive(
    cluster: Cluster, disk: Disk, are_left_over: bool
):
    """A process that dies just after it has made a folder leaves one that is not synced."""
    if are_left_over:
        cluster.dir.parent.mkdir(mode=0o700)
    cluster.start(OPTIONS, "--steps 100000")
    cluster.train(groups=2)
    cluster.command("hold", "--wait")
    held = cluster.status()
    if are_left_over:
        (cluster.dir / f"store/{held['run_id']}/step-{held['step']:012}").mkdir(mode=0o700)
    cluster.command("checkpoint", "save", "--durable")
    cluster.black_out()
    disk.cut_power()
    assert stored_step(cluster) == held["step"]
    assert cluster.export()

    cluster.start("--resume", "--steps 100000")
    cluster.train(groups=2)
    assert cluster.until("it answered", lambda: cluster.status().get("run_id")) == held["run_id"]


@pytest.mark.parametrize("save_every", [0, 4], ids=["new files", "reused files"])
def test_noisy_steps_whose_sums_are_stored_in_halves_survive(
    cluster: Cluster, disk: Disk, save_every: int
):
    options = f"{OPTIONS.removesuffix(' 0')} {save_every} --min-groups 2"
    cluster.launch(options, script := Path(__file__).with_name("halves_script.py"))
    if save_every:
        cluster.until("a step was retired", lambda: any(cluster.dir.glob("nodes/*/sums/*/spare-*")))
    cluster.train(groups=2, steps=10)
    cluster.black_out()
    assert {event["stripes"] for event in cluster.events("stored_sum")} == {2}
    applied = digests(cluster)
    disk.cut_power()

    cluster.launch(options, script)
    cluster.until("it had gone on", lambda: cluster.status().get("step", 0) > max(applied)[0] + 2)
    assert cluster.status()["redone_steps"] == 0
    restored = cluster.events("restore", "c*")[-1]["step"] if save_every else 0
    replayed = {key: found for key, found in applied.items() if key[0] > restored}
    assert replayed.items() <= digests(cluster).items()


@pytest.mark.parametrize("what", ["credentials", "hf", "dcp"])
def test_the_folder_that_a_command_has_written_survives(tmp_path: Path, disk: Disk, what: str):
    save_file({"weight": torch.ones(2)}, export := tmp_path / "all.safetensors")
    convert = [sys.executable, "-m", "spareline.convert", what, export]
    command, folder = [SPARELINE, what] if what == "credentials" else convert, disk.path / "a/b"
    subprocess.run([*disk.prefix, *command, folder], check=True)
    written = {file.name: file.read_bytes() for file in folder.iterdir()}
    (disk.path / "unsynced").touch()
    disk.cut_power()
    assert {file.name: file.read_bytes() for file in folder.iterdir()} == written
    assert not (disk.path / "unsynced").exists()
