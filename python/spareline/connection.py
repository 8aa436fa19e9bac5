"""This process as a host of the run, set up from its environment."""

import atexit
import logging
import os
import signal
import socket
import threading
from pathlib import Path
from types import FrameType

from spareline import _native, launcher
from spareline.errors import refusal
from spareline.tcp_store import StoreServer

_log = logging.getLogger(__name__)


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


class Connection:
    def __init__(
        self,
        parameters: int,
        facts: list[tuple[str, str]],
        steps: int | None,
    ) -> None:
        """A host that has no model yet passes no parameters and no facts."""
        options = _native.Options(
            coordinators=required("COORDINATORS").split(","),
            name=host_name(),
            domain=setting("DOMAIN") or socket.gethostname(),
            machine=setting("MACHINE") or socket.gethostname(),
            machine_hosts=setting("MACHINE_HOSTS"),
            dir=host_folder(),
            run=setting("RUN"),
            slot=setting("SLOT"),
            listen=setting("LISTEN"),
            advertise=setting("ADVERTISE"),
            history=setting("HISTORY"),
            credentials=setting("CREDENTIALS"),
            insecure_network=setting("INSECURE_NETWORK") in ("1", "true"),
        )
        if setting("CREDENTIALS") is not None:
            _log.warning("credentials do not protect gradients, which use torch.distributed")
        launcher.attach()
        self.store = StoreServer(options.listen_ip(), setting("CREDENTIALS"))
        self.host = _native.Host(options, parameters, facts, steps, self.store.port)
        # A preemption notice then hands the slot over, unless the script has its own handler.
        if _on_main_thread() and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
            signal.signal(signal.SIGTERM, self._leave)
            os.register_at_fork(after_in_child=self._release_sigterm)
        atexit.register(self.close)

    def close(self) -> None:
        atexit.unregister(self.close)
        self.host.close()
        self._release_sigterm()

    def _leave(self, *_: object) -> None:
        # A scheduler may signal both this process and its launcher, which passes the signal on.
        if not launcher.is_present():
            self._release_sigterm()
        self.host.leave()

    def _release_sigterm(self) -> None:
        if _on_main_thread() and signal.getsignal(signal.SIGTERM) == self._leave:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)


def watch_own_sigterm() -> None:
    """A script that exits from its own handler has been pre-empted, and has not given up."""
    handler = signal.getsignal(signal.SIGTERM)
    is_ours = isinstance(getattr(handler, "__self__", None), Connection)
    if launcher.is_present() and _on_main_thread() and callable(handler) and not is_ours:

        def report_and_handle(number: int, frame: FrameType | None) -> None:
            launcher.report("released")
            handler(number, frame)

        signal.signal(signal.SIGTERM, report_and_handle)


def _on_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()
