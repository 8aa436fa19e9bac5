"""Hosts in network namespaces, joined by a bridge over links that `tc` caps in both directions."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

#: The bridge's own address. Coordinators, torchft's lighthouse and torchrun's agent listen there.
HUB = "10.1.255.1"
_SCRATCH = "BENCHMARK_SCRATCH"


def isolate() -> Path:
    """Runs this program again in new network, mount and PID namespaces. Returns a scratch folder.

    The kernel removes every process, link and namespace in there when the program ends, however it
    ends. Nothing on the machine's own network changes.
    """
    if _SCRATCH in os.environ:
        scratch = Path(os.environ[_SCRATCH])
        _run("mount -t tmpfs tmpfs /run", "ip link set lo up")
        # PyTorch's store looks up each client's name, and there is no DNS server to ask.
        names = {"127.0.0.1": "localhost", HUB: "hub"}
        names |= {address(g, r): f"g{g}r{r}" for g in range(64) for r in range(16)}
        lines = (f"{ip} {name}\n::ffff:{ip} {name}-v6\n" for ip, name in names.items())
        (scratch / "hosts").write_text("".join(lines))
        _run(f"mount --bind {scratch / 'hosts'} /etc/hosts", "hostname hub")
        return scratch

    os.environ["PATH"] += ":/usr/sbin:/sbin"
    if missing := [x for x in ("ip", "tc", "unshare", "nsenter", "setpriv") if not shutil.which(x)]:
        sys.exit(f"error: {', '.join(missing)} not found\n\nhint: install iproute2 and util-linux")
    unshare = ["unshare", "--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
    unshare += ["--map-root-user"] if os.geteuid() else []
    probe = "ip link add v0 type veth && tc qdisc add dev v0 root tbf rate 1gbit burst 1m limit 1m"
    tried = subprocess.run([*unshare, "sh", "-c", probe], capture_output=True, text=True)
    if tried.returncode:
        sys.exit(
            f"error: cannot make a network namespace with a capped link: {tried.stderr.strip()}\n\n"
            "hint: run this as root (in a container, with --privileged), or allow unprivileged "
            "user namespaces"
        )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="spareline-", ignore_cleanup_errors=True) as folder:
        command = ["setpriv", "--pdeathsig=KILL", *unshare, sys.executable, "-u", *sys.argv]
        try:
            sys.exit(subprocess.call(command, env=os.environ | {_SCRATCH: folder}))
        except KeyboardInterrupt:
            sys.exit(130)


def address(group: int, rank: int) -> str:
    return f"10.1.{group}.{rank + 1}"


def inside(host: str) -> list[str]:
    """The prefix of a command that is to run on this host. The command may set its hostname."""
    return ["nsenter", f"--net=/run/netns/{host}", "unshare", "--uts"]


@contextmanager
def network(
    groups: int,
    ranks: int,
    gbit: float,
    groups_per_pod: int = 0,
    uplink_gbit: float = 0,
    delay_s: float = 0,
) -> Iterator[None]:
    """The ranks of one group also have an uncapped link, which stands for NVLink.

    With `groups_per_pod`, so many consecutive groups share a bridge that has a capped uplink. Every
    uplink but the first delays each frame by `delay_s`.
    """
    hosts = {f"g{g}r{r}": (g, r) for g in range(groups) for r in range(ranks)}
    cap = f"root tbf rate {gbit}gbit burst 512kb latency 50ms"
    for bridge in ("capped", "fast"):
        _run(f"ip link add name {bridge} type bridge", f"ip link set dev {bridge} up")
    _run(f"ip address add {HUB}/16 dev capped")
    pods = range(-(-groups // groups_per_pod) if groups_per_pod else 0)
    for pod in pods:
        _run(
            f"ip link add name pod{pod} up type bridge",
            *_cable(pod, is_long=bool(pod and delay_s)),
            f"ip link set dev up{pod} master pod{pod} up",
            f"ip link set dev down{pod} master capped up",
        )
        for end in (f"up{pod}", f"down{pod}"):
            _run(f"tc qdisc add dev {end} root tbf rate {uplink_gbit}gbit burst 512kb latency 50ms")
    line = [sys.executable, Path(__file__).with_name("delay.py")]
    delays = [
        subprocess.Popen([*line, f"near{pod}", f"far{pod}", str(delay_s)])
        for pod in (pods[1:] if delay_s else [])
    ]
    for host, (group, rank) in hosts.items():
        switch = f"pod{group // groups_per_pod}" if pods else "capped"
        _run(f"ip netns add {host}", f"ip -n {host} link set lo up")
        for bridge, device in ((switch, "eth0"), ("fast", "eth1")):
            _run(
                f"ip link add {host}{device} type veth peer name {device} netns {host}",
                f"ip link set {host}{device} master {bridge} up",
                f"ip -n {host} link set {device} up",
            )
        _run(
            f"ip -n {host} address add {address(group, rank)}/16 dev eth0",
            f"ip -n {host} route add 10.1.{group}.0/24 dev eth1 src {address(group, rank)}",
            f"tc -n {host} qdisc add dev eth0 {cap}",
            f"tc qdisc add dev {host}eth0 {cap}",
        )
    try:
        yield
    finally:
        for pod, process in enumerate(delays, 1):
            process.kill()
            _run(f"ip link del dev down{pod}")
        for host in hosts:
            _run(f"ip link del {host}eth0", f"ip link del {host}eth1", f"ip netns del {host}")
        for pod in pods:
            _run(f"ip link del dev up{pod}", f"ip link del dev pod{pod}")
        _run("ip link del dev capped", "ip link del dev fast")


def uplink_bytes(pod: int) -> int:
    """What has left the pod so far."""
    shown = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", f"up{pod}"])
    return json.loads(shown)[0]["bytes"]


def _cable(pod: int, *, is_long: bool) -> list[str]:
    if not is_long:
        return [f"ip link add up{pod} type veth peer name down{pod}"]
    ends = {f"near{pod}": f"up{pod}", f"far{pod}": f"down{pod}"}
    return [f"ip link add {a} up type veth peer name {b}" for a, b in ends.items()]


def _run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)
