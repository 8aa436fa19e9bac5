"""This process as a host of the run, set up from its environment."""

import atexit
import os
import socket
import time
from ipaddress import ip_address
from pathlib import Path

from spareline import _native, timeouts
from spareline.errors import refusal
from spareline.host import signals
from spareline.host.tcp_store import StoreServer
from spareline.process import launcher, output, versions
from spareline.process.environment import set_variables
from spareline.source import job


def setting(name: str) -> str | None:
    return os.environ.get(f"SPARELINE_{name}") or None


def required(name: str) -> str:
    value = setting(name)
    if value is None:
        raise refusal(
            f"SPARELINE_{name} is not set",
            "start the script with `spareline run`, or set SPARELINE_COORDINATORS and "
            "SPARELINE_DIR to join a cluster",
        )
    return value


def host_name() -> str:
    return setting("NAME") or f"{socket.gethostname()}-{os.environ.get('LOCAL_RANK', '0')}"


def host_folder() -> Path:
    """Each host of a machine has its own, under SPARELINE_DIR."""
    return Path(required("DIR")) / host_name()


def host_file(name: str) -> Path:
    """Another user may have made the host's folder again, after a cleaner has removed it."""
    try:
        return _native.own_folder(host_folder()) / name
    except _native.BadInputError as error:
        raise PermissionError(str(error)) from error


def host_options() -> _native.Options:
    return _native.Options(
        coordinators=[it.strip() for it in required("COORDINATORS").split(",")],
        name=host_name(),
        domain=setting("DOMAIN") or socket.gethostname(),
        zone=setting("ZONE") or "",
        machine=setting("MACHINE") or socket.gethostname(),
        machine_hosts=setting("MACHINE_HOSTS"),
        dir=host_folder(),
        run=setting("RUN"),
        slot=setting("SLOT"),
        listen=setting("LISTEN"),
        advertise=setting("ADVERTISE"),
        history=setting("HISTORY"),
        credentials=setting("CREDENTIALS"),
        insecure_network=_is_on("INSECURE_NETWORK"),
        versions=versions.of_machine(),
    )


def has_gloo_its_own_network() -> bool:
    """Whether Gloo is told to use other interfaces than the one at which hosts are reached."""
    if not (named := os.environ.get("GLOO_SOCKET_IFNAME")):
        return False
    ip = ip_address(setting("ADVERTISE") or host_options().listen_ip())
    return not (ip.is_loopback or ip.is_unspecified or ip in _native.addresses_of(named.split(",")))


class Connection:
    def __init__(
        self,
        parameters: int,
        facts: list[tuple[str, str]],
        steps: int | None,
        process_groups: int | None = None,
    ) -> None:
        """A host that has no model yet passes no parameters and no facts.

        The leader refuses one whose `process_groups` are not those of the live hosts.
        """
        options = host_options()
        ip = _confine_torch_distributed(options.listen_ip())
        launcher.attach()
        self.store = StoreServer(ip, setting("CREDENTIALS"), _is_on("INSECURE_NETWORK"))
        age_s, modules, traits = job.describe()
        own = age_s, modules, traits if process_groups is None else [*traits, process_groups]
        self.host = _native.Host(options, parameters, facts, steps, self.store.port, own)
        self._sigterm = signals.SigtermListener(self.host)
        output.outlive_reader()
        atexit.register(self.close)

    def close(self) -> None:
        atexit.unregister(self.close)
        self.host.close()
        self._sigterm.close()


def _confine_torch_distributed(ip: str) -> str:
    """Its ports have no authentication. They stay on loopback, or on a network that is trusted.

    Returns the address for the store of a host that listens at `ip`.
    """
    is_trusted = _is_on("TRUSTED_NETWORK") or _is_on("INSECURE_NETWORK")
    named = os.environ.get("GLOO_SOCKET_IFNAME", "")
    # NCCL_SOCKET_IFNAME is nobody's consent, because many clusters set it for every user.
    if ip_address(ip).is_loopback:
        if not (is_trusted and "NCCL_SOCKET_IFNAME" in os.environ):
            set_variables(NCCL_SOCKET_IFNAME="lo")
    elif is_trusted or setting("CREDENTIALS") is None:
        pass  # Without credentials or --insecure-network, the host itself refuses to listen there.
    elif address := _address_on(named.split(","), ip):
        set_variables(NCCL_SOCKET_IFNAME=f"={named}")
        return address
    else:
        raise refusal(
            f"torch.distributed would listen on {ip}, where credentials do not protect it: whoever "
            "reaches its ports can read or forge gradients, and run code in a sharded script",
            "if you trust everyone on that network, pass --trusted-network to `spareline launch`, "
            "set SPARELINE_TRUSTED_NETWORK=1, or name its interface in GLOO_SOCKET_IFNAME",
        )
    return ip


def _address_on(interfaces: list[str], ip: str) -> str | None:
    """A host that advertises an address listens at all, of which its store may take only one."""
    wanted, theirs = ip_address(ip), _native.addresses_of(interfaces)
    choices = [wanted]
    if wanted.is_unspecified:
        choices = [ip_address(setting("ADVERTISE") or ip)]
        choices += [it for it in theirs if it.version == wanted.version and not it.is_loopback]
    return next((str(it) for it in choices if it in theirs), None)


def _is_on(name: str) -> bool:
    """Takes the words that the command's flags take."""
    return (setting(name) or "").lower() in ("1", "true", "t", "yes", "y", "on")


def await_sum(host: _native.Host) -> None:
    """Waits until the last committed step's sum is stored, or no commit would wait for it."""
    ticket = time.monotonic_ns()
    while not host.await_sum(ticket):
        host.note_script_progress(0.0)


def ask_to_finish(host: _native.Host, step: int) -> _native.Task.End | None:
    """Waits until the log has the request. Returns the host's end, if that has prevented it."""
    deadline = None
    while not host.ask_to_finish(step):
        if deadline is None and host.has_ended():
            deadline = time.monotonic() + timeouts.LAST_REQUEST_S
        if deadline is not None and time.monotonic() > deadline:
            end = host.next_task()  # It raises if the run has failed.
            assert isinstance(end, _native.Task.End)
            return end
    await_sum(host)
    return None
