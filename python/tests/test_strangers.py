"""What somebody without the run's credentials, or another user of a machine, cannot do."""

import getpass
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from ipaddress import ip_address
from pathlib import Path

import pytest
import torch.distributed as dist

import spareline
from cluster import PATIENCE_S, SPARELINE, Cluster, SecuredCluster
from spareline import _native
from spareline._native import Peer
from spareline.host import master_store
from spareline.host.connection import (
    Connection,
    _confine_torch_distributed,
    has_gloo_its_own_network,
    host_file,
)
from spareline.host.tcp_store import StoreServer
from spareline.parallel.backends import Backends, Gloo
from spareline.parallel.connections import Connections
from spareline.parallel.process_group import Subgroup


@pytest.fixture
def secured(tmp_path):
    with closing(SecuredCluster(tmp_path)) as cluster:
        yield cluster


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
    monkeypatch.setattr("spareline.host.tcp_store._key", lambda *_: (object(),))
    server, before = StoreServer("127.0.0.9"), listeners(os.getpid())
    ranks = [Connections([Peer("127.0.0.9", server.port)] * 2, 1) for _ in range(2)]
    subgroups = [Subgroup("both", (0, 1), rank, Backends.named("gloo")) for rank in range(2)]
    for connections, subgroup in zip(ranks, subgroups, strict=True):
        connections.add(subgroup, None)
    deadline = time.monotonic() + PATIENCE_S
    # Each rank also has a tunnel to the store.
    while len(new := listeners(os.getpid()) - before) < 4:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    for connections in ranks:
        connections.abort("the test is over")
    assert sorted(it.partition(":")[0] for it in new) == ["0100007F"] * 2 + ["0900007F"] * 2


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
    ("ip", "named", "is_own"),
    [
        ("192.0.2.1", "ib0", True),
        ("192.0.2.1", "ib0,eth0", False),
        ("192.0.2.1", "", False),
        ("127.0.0.1", "ib0", False),
        ("0.0.0.0", "ib0", False),
    ],
)
def test_gloo_has_its_own_network_if_the_host_listens_on_another(monkeypatch, ip, named, is_own):
    monkeypatch.setattr(
        _native, "addresses_of", lambda it: [ip_address("192.0.2.1")] * ("eth0" in it)
    )
    variables = {"COORDINATORS": "127.0.0.1:1", "DIR": "unused", "LISTEN": f"{ip}:0"}
    for name, value in variables.items():
        monkeypatch.setenv(f"SPARELINE_{name}", value)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", named)
    assert has_gloo_its_own_network() == is_own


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


def python(script: str, **variables: object) -> subprocess.CompletedProcess[str]:
    env = {name: it for name, it in os.environ.items() if name != "TORCHINDUCTOR_CACHE_DIR"}
    env |= {name: str(value) for name, value in variables.items()}
    line = [sys.executable, "-c", script]
    return subprocess.run(line, env=env, capture_output=True, text=True, timeout=PATIENCE_S)


def test_a_group_that_has_escaped_the_launchers_patch_is_refused(tmp_path):
    script = "import torch; torch.distributed.init_process_group('gloo'); import spareline"
    group = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": 0, "RANK": 0, "WORLD_SIZE": 1}
    done = python(script, SPARELINE_REPORTS=tmp_path / "reports", GLOO_SOCKET_IFNAME="lo", **group)
    assert done.returncode != 0 and "listens on every interface" in done.stderr


def test_a_host_without_a_launcher_leaves_a_compile_cache_that_is_open_to_all(tmp_path):
    (cache := tmp_path / f"torchinductor_{getpass.getuser()}").mkdir()
    cache.chmod(0o777)
    script = "from torch._inductor.runtime.cache_dir_utils import cache_dir; cache_dir()\n"
    done = python(script + "import spareline; print(cache_dir())", TMPDIR=tmp_path)
    assert Path(done.stdout).parents[1] == tmp_path, done.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")
@pytest.mark.parametrize(
    ("mode", "theirs", "is_refused"),
    [
        (0o777, "train.py", True),
        (0o777, "torch/__init__.py", True),
        (0o1777, "data.bin", True),
        (0o777, "data.bin", False),
        (0o755, "data.bin", False),
    ],
)
def test_no_launcher_runs_another_users_code(tmp_path, mode: int, theirs: str, is_refused: bool):
    (tmp_path / "code/torch").mkdir(parents=True)
    (folder := tmp_path / "code").chmod(mode)
    for name in ("train.py", theirs):
        (folder / name).touch()
    os.chown(folder / theirs, 4242, -1)
    # What has passed is then refused for another reason, so that nothing starts.
    for line in (
        "run --set=absent=1 train.py",
        "launch --config=absent train.py",
        "launch --config=absent -m train",
    ):
        command, *rest = line.split()
        words = [SPARELINE, command, "--dir", tmp_path / "run", *rest]
        said = subprocess.run(words, cwd=folder, capture_output=True, timeout=PATIENCE_S).stderr
        assert (b"another user's code" if is_refused else b"absent") in said


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a socket to another user")
@pytest.mark.parametrize("uid", [0, 65534])
def test_gloo_is_not_used_if_another_user_has_called_while_it_connected(monkeypatch, uid: int):
    monkeypatch.delenv("GLOO_SOCKET_IFNAME", raising=False)
    store, backends = dist.HashStore(), Backends({"cpu": "gloo"}, own_ip="127.0.0.8")
    before, deadline = listeners(os.getpid()), time.monotonic() + PATIENCE_S
    with ThreadPoolExecutor(2) as pool, socket.socket() as caller:
        first = pool.submit(Gloo, store, 0, 2, backends)
        while not store.check(["0/0"]):
            assert time.monotonic() < deadline
            time.sleep(0.01)
        [address] = (it for it in listeners(os.getpid()) - before if it.startswith("0800007F"))
        os.fchown(caller.fileno(), uid, -1)
        caller.connect(("127.0.0.8", int(address.partition(":")[2], 16)))
        second = pool.submit(Gloo, store, 1, 2, backends)
        assert (
            ("uid 65534" in str(first.exception())) if uid else first.result() and second.result()
        )
