"""Keeps a hook that runs out of turn from destroying what the run has saved since its turn.

Such a hook takes its weights for the best so far, or its folder for a new one. It may create files,
and do what it likes with those. This covers Python's, PyTorch's and safetensors' usual functions,
in the hook's own thread.
"""

import builtins
import io
import logging
import os
import shutil
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any
from unittest.mock import patch
from uuid import uuid4
from weakref import ref

import safetensors.torch
import torch
from torch import nn

from spareline._native import SparelineError

_Function = Callable[..., Any]
#: Calls a hook, and once more if it has stumbled over a file that it believes to be gone.
Caller = Callable[[Callable[[], object]], None]
# SQLite keeps a database's latest rows in files whose names end so.
_COMPANIONS = ("", "-wal", "-shm", "-journal")

_log = logging.getLogger(__name__)
_rename = os.rename


@contextmanager
def keeping_files(model: nn.Module | None, *, opens_logs: bool = True) -> Iterator[Caller]:
    """The `model` saves nothing. With `opens_logs`, `open` may still empty a file."""
    files = _Files(opens_logs)
    guards: list[tuple[object, tuple[str, ...], _Function]] = [
        (torch, ("save",), files.save),
        (safetensors.torch, ("serialize_file",), files.save),
        (builtins, ("open",), files.open),
        (io, ("open",), files.open),
        (os, ("open",), files.open_descriptor),
        (os, ("mkdir",), files.create),
        (os, ("symlink", "link"), files.link),
        (os, ("remove", "unlink", "rmdir"), files.remove),
        (os, ("rename", "replace"), files.rename),
    ]
    with ExitStack() as muted:
        muted.callback(files.close)
        for module, names, guard in guards:
            for name in names:
                guarded = _Guarded(files, guard, getattr(module, name))
                muted.enter_context(patch.object(module, name, guarded))
        if hasattr(type(model), "save_pretrained"):
            muted.enter_context(patch.object(type(model), "save_pretrained"))
        yield files.call


class _Files:
    """Each method gets the function that it stands for, and that function's arguments."""

    def __init__(self, opens_logs: bool) -> None:
        #: By the system's number, which differs in a process that the hook forks.
        self.thread: int | None = threading.get_native_id()
        self._opens_logs = opens_logs
        #: What the hook has created, and what it believes that it has removed.
        self._own: set[Path] = set()
        self._kept: set[Path] = set()
        self._diverted: list[tuple[ref[Any], Path]] = []
        #: Where those are that had to make way, by their usual place.
        self._aside: dict[Path, Path] = {}

    def call(self, hook: Callable[[], object]) -> None:
        """A library that this does not cover may insist on a new file, as a database does."""
        try:
            hook()
            return
        except Exception as error:
            if isinstance(error, SparelineError) or not self._kept:
                raise
        prefix = f"earlier-{uuid4().hex[:8]}-"
        for path in {Path(f"{it}{end}") for it in self._kept for end in _COMPANIONS}:
            if path.is_file() and path not in self._aside:
                _rename(path, aside := path.with_name(prefix + path.name))
                self._aside[path] = aside
        try:
            hook()
        finally:
            self._put_back_all()

    def _put_back_all(self) -> None:
        taken = [it for it in self._aside if os.path.lexists(it)]
        for path in taken:
            _log.warning("a hook has made %s anew, and the earlier is %s", path, self._aside[path])
        for path in {Path(f"{it}{end}") for it in taken for end in _COMPANIONS}:
            self._aside.pop(path, None)
        for path in list(self._aside):
            self._put_back(path)

    def _put_back(self, path: Path) -> None:
        if path in self._aside and not os.path.lexists(path):
            _rename(self._aside.pop(path), path)

    def close(self) -> None:
        """A file that the hook has left open is a log, and goes on at the real one's end."""
        self.thread = None
        for reference, path in self._diverted:
            if (file := reference()) is not None and not file.closed:
                file.flush()
                with path.open("ab") as real:
                    os.dup2(real.fileno(), file.fileno(), inheritable=False)

    def save(self, plain: _Function, *args: Any, **options: Any) -> None:
        if self._may_write(args[1] if len(args) > 1 else options.get("f", options.get("filename"))):
            plain(*args, **options)

    def open(self, plain: _Function, file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        if "r" not in mode and not self._may_write(file) and not options.get("opener"):
            if is_kept := _is_in(_resolved(file), self._kept):
                mode = mode.replace("x", "w")
            if "w" in mode and (is_kept or not self._opens_logs):
                opened = plain(os.memfd_create("discarded"), mode, *args, **options)
                self._diverted.append((ref(opened), _resolved(file)))
                return opened
        return plain(file, mode, *args, **options)

    def open_descriptor(self, plain: _Function, path: Any, *args: Any, **options: Any) -> Any:
        is_new = not os.path.lexists(place := _resolved(path, options.get("dir_fd")))
        result = plain(path, *args, **options)
        self._own.update([place] * is_new)
        return result

    def create(self, plain: _Function, path: Any, *args: Any, **options: Any) -> None:
        if not _is_in(_resolved(path, options.get("dir_fd")), self._kept) or not os.path.lexists(
            path
        ):
            self.open_descriptor(plain, path, *args, **options)

    def link(self, plain: _Function, src: Any, dst: Any, *args: Any, **options: Any) -> None:
        self.create(lambda _: plain(src, dst, *args, **options), dst)

    def remove(self, plain: _Function, path: Any, *, dir_fd: int | None = None) -> None:
        is_gone = not os.path.lexists(place := _resolved(path, dir_fd))
        if _is_in(place, self._own) or (is_gone and place not in self._aside):
            plain(path, dir_fd=dir_fd)
        else:
            self._kept.add(place)

    def rename(self, plain: _Function, src: Any, dst: Any, **folders: int | None) -> None:
        source = _resolved(src, folders.get("src_dir_fd"))
        target = _resolved(dst, folders.get("dst_dir_fd"))
        self._put_back(source)
        self._put_back(target)
        is_folder, is_own = source.is_dir() and not source.is_symlink(), _is_in(source, self._own)
        if is_free := _is_in(target, self._own) or not os.path.lexists(target):
            self._own.add(target)
        if is_own and is_free:
            plain(source, target)
        elif is_own:
            (shutil.rmtree if is_folder else os.unlink)(source)
        else:
            self._kept.add(source)
            if is_free and is_folder:
                shutil.copytree(source, target, dirs_exist_ok=True)
            elif is_free:
                shutil.copy(source, target)

    def _may_write(self, path: Any) -> bool:
        if not isinstance(path, str | bytes | os.PathLike):
            return True
        self._put_back(place := _resolved(path))
        if not os.path.lexists(place):
            self._own.add(place)
        return _is_in(place, self._own) or not (place.is_file() and place.stat().st_size)


class _Guarded:
    """A module that the hook imports may keep it, so it must become the plain function again."""

    def __init__(self, files: _Files, guard: _Function, plain: _Function) -> None:
        self._files, self._guard, self._plain = files, guard, plain

    def __call__(self, *args: Any, **options: Any) -> Any:
        if threading.get_native_id() != self._files.thread:
            return self._plain(*args, **options)
        return self._guard(self._plain, *args, **options)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._plain, name)


def _resolved(path: Any, dir_fd: int | None = None) -> Path:
    whole = Path("" if dir_fd is None else f"/proc/self/fd/{dir_fd}", os.fsdecode(path))
    return Path(os.path.realpath(whole.parent), whole.name)


def _is_in(path: Path, places: set[Path]) -> bool:
    return not places.isdisjoint([path, *path.parents])
