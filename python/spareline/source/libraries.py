"""Describes the libraries that this process has loaded, so that two processes can be compared."""

import hashlib
import os
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

from spareline.process.background import exiting, in_background
from spareline.source import job, script

_STANDARD_LIBRARY = sysconfig.get_path("stdlib")


def read_ahead() -> None:
    """Hashing thousands of files takes a third of a second, for which a pass leaves time."""
    files = _files(list(sys.modules)).values()
    in_background("libraries", lambda: [_contents(it) for it in files if not exiting.is_set()])


def describe(modules: Iterable[str]) -> list[object] | None:
    """`None` if a library was written after this process began, which may run its earlier code."""
    files = _files(modules)
    if any(map(job.was_written_since_start, files.values())):
        return None
    return [sorted((name, _contents(file)) for name, file in files.items()), sorted(_installed())]


def _files(modules: Iterable[str]) -> dict[str, Path]:
    return {name: file for name in modules if (file := _library_file(name))}


def _library_file(module: str) -> Path | None:
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__")
    # A launcher writes its `sitecustomize` as it starts.
    if not isinstance(file, str) or module == "sitecustomize" or script.is_scripts_own(module):
        return None
    is_standard = file.startswith(_STANDARD_LIBRARY) and "-packages/" not in file
    return None if is_standard else Path(file)


@cache
def _contents(file: Path) -> object:
    """A compiled library may have gigabytes, so it goes by its size and its package's version."""
    with suppress(OSError):
        if file.suffix == ".py":
            return hashlib.sha256(file.read_bytes()).digest()
        return file.stat().st_size
    return None


def _installed() -> Iterator[str]:
    """The names and versions of all packages, since a check's pass may import further ones."""
    for folder in sys.path:
        with suppress(OSError):
            yield from (it for it in os.listdir(folder) if it.endswith(".dist-info"))
