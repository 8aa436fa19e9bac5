"""Makes what a trainer has written survive a power cut."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from spareline._native import sync_tree


def sync(path: str | Path) -> None:
    """Syncs a file or a folder, if it exists. An object store needs nothing of the kind."""
    if "://" not in (local := str(path).removeprefix("file://")):
        with suppress(FileNotFoundError):
            sync_tree(Path(local).absolute())


@contextmanager
def syncing_changes(folder: str) -> Iterator[None]:
    """Syncs only the entries that the block writes, since the folder may hold anything else."""
    before = _entries(folder)
    yield
    for path, _ in _entries(folder) - before:
        sync(path)


def _entries(folder: str) -> set[tuple[Path, int]]:
    found = set()
    for path in Path(folder).glob("*"):
        with suppress(FileNotFoundError):
            found.add((path, os.lstat(path).st_ctime_ns))
    return found
