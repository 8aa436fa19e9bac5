"""What somebody without the run's credentials, or another user of a machine, cannot do."""

import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from ipaddress import ip_address
from pathlib import Path
from types import SimpleNamespace

import pytest
import torch.distributed as dist

import spareline
from cluster import PATIENCE_S, SPARELINE, Cluster, SecuredCluster
from spareline import _native, master_store
from spareline._native import Peer, Seal
from spareline.connection import Connection, _confine_torch_distributed, host_file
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
        owner = SimpleNamespace(incarnation=holder, ip="192.0.2.1")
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


# All that another user can do: it asks for the host's secret, and then offers one of its own.
STRANGER = """
import os, socket, sys
os.setuid(65534)
name, theirs, own = sys.argv[1], socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
heard = b"" if theirs.connect_ex("\\0" + name) else theirs.recv(99)
own.bind("\\0spareline-secret-" + (token := os.urandom(16).hex()))
own.listen()
print(f"{heard.hex()}/spareline-secret-{token}", flush=True)
while True:
    connection = own.accept()[0]
    try:
        connection.send(bytes(32))
    except OSError:
        pass
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process of another user")
def test_another_user_cannot_forge_a_record_although_there_are_no_credentials():
    server = StoreServer("127.0.0.1")
    store, owner = server.store, SimpleNamespace(incarnation=7, ip="127.0.0.1")

    def load() -> Record | None:
        return Record.load(SealedStore(store, owner, server.seal), 1)

    Record("session", [Entry("call", b"true")]).save(SealedStore(store, owner, server.seal), 1)
    assert load().entries == [Entry("call", b"true")]
    name = store.get("secret_name").decode() if store.check(["secret_name"]) else "none"
    with subprocess.Popen([sys.executable, "-c", STRANGER, name], stdout=subprocess.PIPE) as other:
        try:
            heard, offered = other.stdout.readline().decode().strip().split("/")
            for prefix, told in ("", name), (f"{heard}/", name), (f"{'00' * 32}/", offered):
                store.set("secret_name", told)

                def forge(key: str, value: bytes, prefix=prefix) -> None:
                    store.set(key, Seal(None).close(f"{prefix}7/{key}", value))

                forger = SimpleNamespace(set=forge, get=lambda _: None)
                Record("session", [Entry("call", b"forged")]).save(forger, 1)
                assert load() is None
        finally:
            other.kill()


def test_the_package_unpickles_nothing():
    unpickles = re.compile(
        r"pickle\.(loads?|Unpickler)|(?<!\.)torch\.load\(|dist\.\w+_object(_list)?\("
    )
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


def test_a_launcher_refuses_logs_to_which_everyone_can_add(secured: SecuredCluster):
    secured.launcher = secured._spawn("c0", SPARELINE, "coordinator", "--set=groups=1")
    secured.command("init")
    (logs := secured.out / "local/logs").mkdir(parents=True)
    logs.chmod(0o1777)
    line = [SPARELINE, "launch", "--dir", logs.parent, "--no-python", "false"]
    env = os.environ | secured.access
    done = subprocess.run(line, env=env, capture_output=True, text=True, timeout=PATIENCE_S)
    assert "every user can add files" in done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder to another user")
@pytest.mark.parametrize("command", ["coordinator --name c0", "host --name h", "launch", "drill"])
def test_no_node_obeys_a_folder_of_another_user(tmp_path, command):
    (theirs := tmp_path / "public/theirs").mkdir(parents=True)
    (theirs / "run.toml").write_text('[coordinators]\nc0 = "nowhere"')
    theirs.parent.chmod(0o1777)
    os.chown(theirs, 4242, -1)
    flags = ["--config", theirs / "run.toml", "--dir", tmp_path / "ours"]
    if command == "launch":
        flags += ["--no-python", "false"]
    elif command == "drill":
        command, flags = "demo", ["--dir", theirs / "record"]
    line = [SPARELINE, *command.split(), *flags]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
    assert "belongs to another user" in done.stderr
    assert os.listdir(theirs) == ["run.toml"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder to another user")
def test_a_host_keeps_no_note_in_a_folder_of_another_user(tmp_path, monkeypatch):
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    os.chown(host_file("note").parent, 4242, -1)
    with pytest.raises(PermissionError, match="uid 4242"):
        host_file("note")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder to another user")
def test_a_rootless_container_takes_no_other_user_for_root(cluster: Cluster):
    """Root and all other users from outside show as the same one there."""
    container = ["unshare", "--user", "--map-root-user"]
    if subprocess.run([*container, "true"], capture_output=True).returncode != 0:
        pytest.skip("this needs a user namespace")
    (theirs := cluster.out / "public/theirs").mkdir(parents=True)
    theirs.parent.chmod(0o1777)
    theirs.chmod(0o770)
    os.chown(theirs, 4242, os.getegid())
    # This user stands for the root of the machine, who has installed the program.
    os.chown(program := shutil.copy(SPARELINE, cluster.out), 4243, -1)
    command = [*container, program, "credentials", theirs / "keys"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    os.remove(program)
    assert "belongs to another user" in done.stderr
    assert not list(theirs.iterdir())


def launch(secured: SecuredCluster, *words: object) -> subprocess.Popen:
    secured.launcher = secured._spawn("m", SPARELINE, "launch", "--machine=m", *words)
    return secured.launcher


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a folder to another user")
def test_a_folder_that_is_swapped_later_gives_another_user_nothing(secured: SecuredCluster):
    secured._spawn("c0", SPARELINE, "coordinator", "--set=hosts_per_group=2")
    secured.command("init")
    (public := secured.out / "public").mkdir()
    public.chmod(0o777)
    (script := secured.out / "wait.py").write_text(
        "import os, signal, subprocess, sys\n"
        "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])\n"
        f"os.symlink(str(os.getpid()), {str(pid := secured.out / 'pid')!r})\n"
        "signal.sigwait([signal.SIGUSR1])\n"
        "subprocess.run([sys.executable, '-c', ''], check=True)\n"
        "os.kill(os.getpid(), signal.SIGKILL)\n"
    )
    launcher = launch(secured, "--dir", public / "node", "--python", sys.executable, script)
    secured.until("the script runs", pid.is_symlink)

    (public / "node").rename(public / "old")
    for name in (".python", "logs", "history"):
        (public / "node" / name).mkdir(parents=True)
    marker = secured.out / "ran"
    (public / "node/.python/sitecustomize.py").write_text(f"open({str(marker)!r}, 'w')")
    os.chown(public / "node", 4242, -1)
    os.kill(int(os.readlink(pid)), signal.SIGUSR1)
    secured.until("it is over", lambda: marker.exists() or "another user" in secured.output())
    assert not marker.exists()
    assert launcher.wait(PATIENCE_S) == 2


def port_of(secured: SecuredCluster) -> int:
    return int(secured.access["SPARELINE_COORDINATORS"].rpartition(":")[2])


def test_strangers_leave_a_node_most_of_its_descriptors(secured: SecuredCluster):
    limited = ("sh", "-c", 'ulimit -n 400 && exec "$0" coordinator --groups=2', SPARELINE)
    node = secured.launcher = secured._spawn("c0", *limited)
    secured.command("init")
    with ExitStack() as stack:
        for _ in range(450):
            stack.enter_context(socket.create_connection(("127.0.0.1", port_of(secured))))
        # This caller is accepted after all the others.
        line, most = [SPARELINE, "status"], 0
        with subprocess.Popen(line, env=os.environ | secured.access) as status:
            while status.poll() is None:
                most = max(most, len(os.listdir(f"/proc/{node.pid}/fd")))
                time.sleep(0.01)
    assert most < 200


def test_a_flood_spares_a_reader_of_the_page_who_has_not_asked_yet(secured: SecuredCluster):
    options = "--groups=2", "--http=127.0.0.1:0"
    secured.launcher = secured._spawn("c0", SPARELINE, "coordinator", *options)
    found = secured.until("it listens", lambda: re.search(r"http=[\d.]+:(\d+)", secured.output()))
    keys = secured.out / "keys"
    tls = ssl.create_default_context(cafile=keys / "ca.pem")
    tls.load_cert_chain(keys / "operator.pem")
    with ExitStack() as stack:

        def connect() -> socket.socket:
            return stack.enter_context(socket.create_connection(("127.0.0.1", int(found[1]))))

        def operator() -> socket.socket:
            return stack.enter_context(tls.wrap_socket(connect(), server_hostname="localhost"))

        def is_served(reader: socket.socket) -> bool:
            reader.sendall(b"HEAD /style.css HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return b" 200 " in reader.recv(4096)

        first = operator()
        assert is_served(operator())
        for _ in range(300):
            connect()
        assert is_served(operator())
        assert is_served(first)


def test_a_launcher_that_is_told_to_listen_on_loopback_keeps_gloo_there(secured, monkeypatch):
    monkeypatch.delenv("GLOO_SOCKET_IFNAME", raising=False)
    secured._spawn("c0", SPARELINE, "coordinator", "--groups=2")
    secured.command("init")
    line = "echo Gloo is at $GLOO_SOCKET_IFNAME.; exec sleep 600"
    launch(secured, "--listen=127.0.0.1:0", "--no-python", "sh", "-c", line)
    log = secured.dir / "nodes/m/logs/m-0.out"
    assert "at lo." in secured.until("it starts", lambda: log.exists() and log.read_text())


@pytest.mark.parametrize("command", ["demo", "drill missing.toml --dir=out", "bench missing.toml"])
def test_a_command_that_cannot_use_credentials_refuses_them(secured: SecuredCluster, command):
    done = subprocess.run(
        [SPARELINE, *command.split()],
        env=os.environ | secured.access,
        cwd=secured.out,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert done.returncode == 2
    assert "cannot use credentials" in done.stderr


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
    monkeypatch.setenv("NCCL_SOCKET_IFNAME", "^lo")
    (script := cluster.out / "train.py").write_text(OWN_GROUP)
    cluster.launch("--coordinators 1 --checkpoint-every 5", script)
    cluster.until("it trains", lambda: cluster.status().get("step", 0) > 5)
    addresses = {it for pid in cluster.pids().values() for it in listeners(pid)}
    assert {it.partition(":")[0] for it in addresses} == {"0100007F"}
    assert cluster.dir.stat().st_mode & 0o777 == 0o700

    cluster.command("checkpoint", "save")
    modes = set()
    for path in cluster.dir.glob("nodes/h*/s*/*/step-*"):
        with suppress(FileNotFoundError):
            modes.add(path.stat().st_mode & 0o777)
    assert modes == {0o600}
    export = [SPARELINE, "checkpoint", "export", file := cluster.out / "export.safetensors"]
    subprocess.run(export, env=os.environ | cluster.access, umask=0o077, check=True)
    assert file.stat().st_mode & 0o777 == 0o600

    monkeypatch.delenv("SPARELINE_CREDENTIALS")
    hold = subprocess.run([SPARELINE, "hold"], env=os.environ | cluster.access, capture_output=True)
    assert b"demands credentials" in hold.stderr

    cluster.stop()
    cluster.launch("", script)
    cluster.finish(2)
    by_hand = [SPARELINE, "coordinator", "--name=c0", "--dir", cluster.dir / "nodes/c0"]
    said = subprocess.run(by_hand, env=os.environ | cluster.access, capture_output=True, timeout=60)
    assert "has had credentials" in cluster.output() and b"has had credentials" in said.stderr


def test_a_groups_own_collectives_listen_at_the_hosts_address(monkeypatch):
    monkeypatch.delenv("GLOO_SOCKET_IFNAME", raising=False)
    # Ranks wait for one another, so they cannot share this process's client of the store.
    monkeypatch.setattr("spareline.tcp_store._key", lambda *_: (object(),))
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
    is_given = consent == "SPARELINE_TRUSTED_NETWORK"
    with pytest.raises(OSError if is_given else spareline.BadInputError, match=r"192\.0\.2\.1"):
        Connection(0, [], None)


@pytest.mark.parametrize(
    ("ip", "named", "nccl"),
    [
        ("127.0.0.1", "", "lo"),
        ("192.0.2.1", "ib0,eth0", "=ib0,eth0"),
        ("192.0.2.1", "ib0", None),
        ("0.0.0.0", "eth0", "=eth0"),
        ("0.0.0.0", "lo", None),
    ],
)
def test_naming_an_interface_opens_no_other(monkeypatch, ip: str, named: str, nccl: str | None):
    assert ip_address("127.0.0.1") in _native.addresses_of(["lo"]) and not _native.addresses_of([])
    monkeypatch.setattr(
        _native, "addresses_of", lambda it: [ip_address("192.0.2.1")] * ("eth0" in it)
    )
    monkeypatch.setenv("SPARELINE_CREDENTIALS", "keys")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", named)
    monkeypatch.setenv("NCCL_SOCKET_IFNAME", "eth1")
    if nccl is None:
        with pytest.raises(spareline.BadInputError, match=f"would listen on {ip}"):
            _confine_torch_distributed(ip)
    else:
        assert _confine_torch_distributed(ip) == ip.replace("0.0.0.0", "192.0.2.1")
        assert os.environ["NCCL_SOCKET_IFNAME"] == nccl


@pytest.mark.parametrize("name", ["127.0.0.9", "0x7f000009"])
def test_a_group_at_any_loopback_address_listens_only_there(monkeypatch, name):
    # The patch ends with the test.
    monkeypatch.setattr(sys.modules["torch.distributed.rendezvous"], "TCPStore", dist.TCPStore)
    master_store.keep_on_loopback()
    monkeypatch.setenv("MASTER_ADDR", name)
    monkeypatch.setenv("MASTER_PORT", "0")
    before = listeners(os.getpid())
    _store, *_ = next(dist.rendezvous("env://", 0, 1))
    assert {it.partition(":")[0] for it in listeners(os.getpid()) - before} == {"0900007F"}


def test_a_group_that_is_made_before_the_import_stays_on_loopback(cluster: Cluster):
    early = "import torch\ntorch.distributed.init_process_group('gloo')\n"
    (script := cluster.out / "train.py").write_text(early + OWN_GROUP.replace("(2)", "(0)"))
    cluster.launch("--groups 1 --coordinators 1", script)
    cluster.until("it trains", lambda: cluster.status().get("step", 0) > 0)
    addresses = {it for pid in cluster.pids().values() for it in listeners(pid)}
    assert {it.partition(":")[0] for it in addresses} == {"0100007F"}
