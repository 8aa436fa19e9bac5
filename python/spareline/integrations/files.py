"""Puts what a trainer has written in place, and makes it survive a power cut."""

import os
from contextlib import suppress
from pathlib import Path
from uuid import uuid4

from spareline._native import sync_tree


def sync(path: str | Path) -> None:
    """Syncs a file or a folder, if it exists. An object store needs nothing of the kind."""
    if "://" not in (local := str(path).removeprefix("file://")):
        with suppress(FileNotFoundError):
            sync_tree(Path(local).absolute())


def replace(path: Path, content: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    (staged := path.with_name(uuid4().hex)).write_bytes(content)
    sync(staged)
    sync(staged.replace(path))


def move(source: Path, target: Path) -> None:
    """A folder that exists keeps its other files, as it would if the trainer wrote into it."""
    with suppress(FileNotFoundError):  # Another process has made this move.
        if source.is_dir() and target.is_dir() and not target.is_symlink():
            for each in list(source.iterdir()):
                move(each, target / each.name)
            return
        if source.is_dir() and os.path.lexists(target):
            target.unlink()
        elif os.path.lexists(source) and target.is_dir() and not target.is_symlink():
            target.rename(source.with_name("replaced"))
        source.replace(target)
