"""What somebody without the run's credentials, or another user of a machine, cannot do."""

import os
import re
import subprocess
import sys
import time
from contextlib import closing, suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

import spareline
from cluster import PATIENCE_S, SPARELINE, Cluster, SecuredCluster
from spareline._native import Peer, Seal
from spareline.connection import Connection
from spareline.parallel.backends import Backends
from spareline.parallel.connections import Connections
from spareline.parallel.process_group import Subgroup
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


def listeners(pid: int) -> set[str]:
    """The local addresses of a process's listening sockets, as the kernel writes them."""
    sockets = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            sockets.add(str(descriptor.readlink()))
    tables = "".join(table.read_text() for table in Path("/proc/net").glob("tcp*"))
    rows = [line.split() for line in tables.splitlines()]
    return {row[1] for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets}


OWN_GROUP = """
import os
import spareline
import torch

for _ in range(2):
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()
    torch.distributed.init_process_group("gloo")
assert os.environ["NCCL_SOCKET_IFNAME"] == "lo"
torch.manual_seed(0)
model = torch.nn.Linear(1, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))
for batch in run.batches(torch.utils.data.DataLoader(torch.ones(8, 1)), steps=10**6):
    model(batch).sum().backward()
    run.step()
"""


def test_a_run_on_one_machine_is_closed_to_strangers(cluster: Cluster, monkeypatch):
    cluster.command("credentials", keys := cluster.out / "keys")
    monkeypatch.setenv("SPARELINE_CREDENTIALS", str(keys))
    monkeypatch.delenv("NCCL_SOCKET_IFNAME", raising=False)
    (script := cluster.out / "train.py").write_text(OWN_GROUP)
    cluster.launch("--coordinators 1 --checkpoint-every 5", script)
    cluster.until("it trains", lambda: cluster.status().get("step", 0) > 5)
    addresses = {it for pid in cluster.pids().values() for it in listeners(pid)}
    assert {it.partition(":")[0] for it in addresses} == {"0100007F"}
    assert cluster.dir.stat().st_mode & 0o777 == 0o700

    cluster.command("checkpoint", "save")
    export = [SPARELINE, "checkpoint", "export", file := cluster.out / "export.safetensors"]
    subprocess.run(export, env=os.environ | cluster.access, umask=0o077, check=True)
    assert file.stat().st_mode & 0o777 == 0o600

    monkeypatch.delenv("SPARELINE_CREDENTIALS")
    hold = subprocess.run([SPARELINE, "hold"], env=os.environ | cluster.access, capture_output=True)
    assert b"demands credentials" in hold.stderr


def test_a_groups_own_collectives_listen_at_the_hosts_address(monkeypatch):
    monkeypatch.delenv("GLOO_SOCKET_IFNAME", raising=False)
    server, before = StoreServer("127.0.0.9"), listeners(os.getpid())
    ranks = [Connections([Peer("127.0.0.9", server.port)] * 2, 1) for _ in range(2)]
    subgroups = [Subgroup("both", (0, 1), rank, Backends.named("gloo")) for rank in range(2)]
    for connections, subgroup in zip(ranks, subgroups, strict=True):
        connections.add(subgroup, None)
    deadline = time.monotonic() + PATIENCE_S
    while len(new := listeners(os.getpid()) - before) < 2:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    for connections in ranks:
        connections.abort("the test is over")
    assert {it.partition(":")[0] for it in new} == {"0900007F"}


@pytest.mark.parametrize(
    "consent", [None, "SPARELINE_TRUSTED_NETWORK", "GLOO_SOCKET_IFNAME", "NCCL_SOCKET_IFNAME"]
)
def test_credentials_alone_do_not_open_torch_distributed(secured, monkeypatch, consent):
    for name in ("GLOO_SOCKET_IFNAME", "NCCL_SOCKET_IFNAME"):
        monkeypatch.delenv(name, raising=False)
    # No machine has this address, so a host that tries to listen there fails.
    variables = {"SPARELINE_DIR": str(secured.dir), "SPARELINE_LISTEN": "192.0.2.1:0"}
    for name, value in (secured.access | variables | ({consent: "1"} if consent else {})).items():
        monkeypatch.setenv(name, value)
    with pytest.raises(OSError if consent else spareline.BadInputError, match=r"192\.0\.2\.1"):
        Connection(0, [], None)
