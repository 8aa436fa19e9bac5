"""Keeps the store of a script's own process group on loopback.

A launcher sets `MASTER_ADDR` to loopback, so that a script may keep a process group of one. But
PyTorch serves that group's `TCPStore` on every interface, unless it is given a socket. This module
imports no PyTorch, because a script may set variables for it after importing Spareline.
"""

import socket
import sys
from contextlib import suppress
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec, PathFinder
from typing import Any

_MODULE = "torch.distributed.rendezvous"


def keep_on_loopback() -> None:
    if _MODULE in sys.modules:
        _patch(sys.modules[_MODULE])
    else:
        sys.meta_path.insert(0, _PatchOnImport())


def refuse_open_store() -> None:
    """For a group that was made before the patch, where Python has not run `sitecustomize`."""
    dist: Any = sys.modules.get("torch.distributed")
    if _MODULE not in sys.modules or sys.modules[_MODULE].TCPStore is not dist.TCPStore:
        return
    store = dist.group.WORLD.get_group_store() if dist.is_initialized() else None
    while isinstance(store, dist.PrefixStore):
        store = store.underlying_store
    if isinstance(store, dist.TCPStore) and _loopback(store.host, dist.get_world_size()):
        from spareline.errors import refusal  # `sitecustomize` loads this module alone.

        raise refusal(
            "the store of the script's process group listens on every interface",
            "import spareline before torch.distributed.init_process_group()",
        )


class _PatchOnImport(MetaPathFinder):
    def find_spec(self, name: str, path: Any, target: Any = None) -> ModuleSpec | None:
        if name != _MODULE or (spec := PathFinder.find_spec(name, path, target)) is None:
            return None
        loader: Any = spec.loader
        execute = loader.exec_module

        def execute_and_patch(module: Any) -> None:
            execute(module)
            _patch(module)

        loader.exec_module = execute_and_patch
        return spec


def _loopback(name: str, world_size: int | None) -> str | None:
    """Other ranks may be on machines where the same name leads to this one's network."""
    if name == "localhost":
        return "127.0.0.1"
    flags = 0 if world_size == 1 else socket.AI_NUMERICHOST
    with suppress(OSError, UnicodeError):
        ip = str(socket.getaddrinfo(name, None, flags=flags)[0][4][0])
        return ip if ip == "::1" or ip.startswith("127.") else None
    return None


def _patch(rendezvous: Any) -> None:
    original = rendezvous.TCPStore

    def make_store(*args: Any, **kwargs: Any) -> Any:
        names = "host_name", "port", "world_size", "is_master", "timeout", "multi_tenant"
        given = dict(zip(names, args, strict=False)) | kwargs
        if given.get("is_master") and (
            ip := _loopback(given["host_name"], given.get("world_size"))
        ):
            # If the port is taken, PyTorch shares this process's store there, or reports it.
            with suppress(OSError):
                family = socket.AF_INET6 if ip == "::1" else socket.AF_INET
                listener = socket.create_server((ip, given["port"]), family=family)
                given["port"] = listener.getsockname()[1]
                given["master_listen_fd"] = listener.detach()
        return original(**given)

    rendezvous.TCPStore = make_store
