"""What somebody without the run's credentials, or another user of a machine, cannot do."""

import os
import re
import subprocess
import sys
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import pytest

import spareline
from cluster import PATIENCE_S, SPARELINE, SecuredCluster
from spareline._native import Seal
from spareline.parallel.setup_record import Entry, Record
from spareline.tcp_store import SealedStore, StoreServer


@pytest.fixture
def secured(tmp_path):
    with closing(SecuredCluster(tmp_path)) as cluster:
        yield cluster


def test_a_record_that_a_stranger_has_touched_is_absent(secured: SecuredCluster):
    server = StoreServer("127.0.0.1", secured.access["SPARELINE_CREDENTIALS"])
    store = server.store

    def saved(outputs: bytes, rank=1, holder=7, seal=server.seal) -> dict[str, bytes]:
        for key in store.list_keys():
            store.delete_key(key)
        owner = SimpleNamespace(incarnation=holder)
        Record("session", [Entry("call", outputs)]).save(SealedStore(store, owner, seal), rank)
        return {key: store.get(key) for key in sorted(store.list_keys())}

    forgeries = [
        saved(b"forged", seal=Seal(None)).values(),
        saved(b"others", rank=0).values(),
        saved(b"before", holder=8).values(),
        [b"", b"forged"],
    ]
    true = saved(b"secret")
    ours = SealedStore(store, SimpleNamespace(incarnation=7), server.seal)
    assert not any(b"secret" in value for value in true.values())
    for forgery in [*forgeries, reversed(true.values())]:
        for key, value in zip(true, forgery, strict=True):
            store.set(key, value)
            assert Record.load(ours, 1) is None
            store.set(key, true[key])
    assert Record.load(ours, 1).entries == [Entry("call", b"secret")]


def test_the_package_unpickles_nothing():
    unpickles = re.compile(r"pickle\.loads?\(|(?<!\.)torch\.load\(|dist\.\w+_object(_list)?\(")
    files = Path(spareline.__file__).parent.rglob("*.py")
    assert not [file.name for file in files if unpickles.search(file.read_text())]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder to another user")
@pytest.mark.parametrize("theirs", ["..", ".", ".python", "logs"])
def test_a_launcher_refuses_a_folder_of_another_user(secured: SecuredCluster, theirs):
    secured.launcher = secured._spawn("c0", SPARELINE, "coordinator", "--set=hosts_per_group=2")
    secured.command("init")
    folder = secured.out / "public/local/node"
    (folder / theirs).mkdir(parents=True, exist_ok=True)
    folder.parents[1].chmod(0o1777)
    os.chown(folder / theirs, 4242, -1)
    done = subprocess.run(
        [SPARELINE, "launch", "--dir", folder, "--no-python", sys.executable, "-c", ""],
        env=os.environ | secured.access,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert done.returncode == 2
    assert "belongs to another user" in done.stderr
