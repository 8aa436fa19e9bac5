"""Renames and removes a trainer's checkpoints, on a file system or in an object store."""

import os
import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import fsspec

from spareline.integrations.files import move, sync


class Moves(NamedTuple):
    """Renames that can be made again. Most lead into or out of `scratch`, which then goes."""

    pairs: Sequence[Sequence[str]] = ()
    scratch: str | None = None

    def make(self) -> None:
        for source, target in self.pairs:
            if self.scratch is not None and "://" in source:
                _move_objects(source, target)
            elif self.scratch is not None:
                move(Path(source), Path(target))
            elif os.path.lexists(source) and not os.path.lexists(target):
                Path(target).parent.mkdir(parents=True, exist_ok=True)
                move(Path(source), Path(target))
            sync(target)
        if self.scratch is not None:
            remove_folder(self.scratch)


def _move_objects(source: str, target: str) -> None:
    """An object store copies by itself, so a process that pauses holds no write back."""
    storage, old = fsspec.url_to_fs(source)
    storage.invalidate_cache()
    for each in storage.find(old):
        new = fsspec.url_to_fs(target)[1] + each.removeprefix(old)
        with suppress(FileNotFoundError):  # Another process has made this move.
            storage.makedirs(os.path.dirname(new), exist_ok=True)
            storage.mv(each, new)


def names_in(folder: str) -> list[str]:
    with suppress(FileNotFoundError):
        if "://" not in folder:
            return os.listdir(folder)
        storage, path = fsspec.url_to_fs(folder)
        storage.invalidate_cache()
        return [os.path.basename(it.rstrip("/")) for it in storage.ls(path, detail=False)]
    return []


def remove_folder(folder: str) -> None:
    if "://" not in folder:
        return shutil.rmtree(folder, ignore_errors=True)
    storage, path = fsspec.url_to_fs(folder)
    with suppress(OSError):
        storage.rm(path, recursive=True)
