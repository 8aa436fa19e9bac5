"""What tells this process's job from earlier ones: when it began, and which script it runs.

The leader lets only a job that began after a run's end take it up again, and after a finish or a
halt only with a changed script. It also refuses a host whose code is not that of the live hosts.
"""

import ast
import hashlib
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from spareline import script
from spareline.heuristics import Check

# These belong to the machine, or are another name of the main module.
_NOT_THE_SCRIPTS = ("sitecustomize", "usercustomize", "__mp_main__")
_CONFIGURATION_SUFFIXES = (".toml", ".yaml", ".yml")

_imported_at = time.monotonic()
# Argument parsers may take from `sys.argv` what they have read.
_command_line = sys.argv[1:]
#: Each file as it was first seen. It may be edited while this process still runs the old code.
_sources: dict[str, tuple[Path, bytes]] = {}


def describe() -> tuple[float, list[tuple[str, int]], int]:
    """The age of this process in seconds, a digest of each module, and one of the arguments."""
    read_modules()
    _read_later_imports()
    modules = [(name, _digest(source)) for name, (_, source) in sorted(_sources.items())]
    arguments = [*_arguments(), [check.value for check in Check if not check.is_on]]
    if not Check.SAME_SCRIPT.is_on:
        modules, arguments = [], [*arguments, modules]
    return _age_s(), modules, _digest(repr(arguments).encode())


def read_modules() -> None:
    """Call this as soon as possible after the script's imports."""
    for name in list(sys.modules):
        if name not in _NOT_THE_SCRIPTS and (file := script.source_file(name)):
            _read(name, file)


def _read(name: str, file: Path) -> None:
    if name not in _sources and file.suffix != ".so":
        with suppress(OSError, ValueError):
            _sources[name] = file, file.read_bytes()


def _read_later_imports() -> None:
    """Adds the modules beside the script that it has yet to import, as inside a function."""
    if "__main__" not in _sources:
        return
    folder, unread = _sources["__main__"][0].parent, list(_sources)
    while unread:
        file, source = _sources[unread.pop()]
        for name in _imports(source) if file.is_relative_to(folder) else ():
            path = folder.joinpath(*name.split("."))
            if name not in _sources and name not in sys.modules:
                _read(name, path / "__init__.py")
                _read(name, path.with_suffix(".py"))
                unread += [name] * (name in _sources)


def _imports(source: bytes) -> list[str]:
    names: list[str] = []
    with suppress(SyntaxError, ValueError, RecursionError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                names += [alias.name for alias in node.names]
            elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
                names += [node.module, *(f"{node.module}.{alias.name}" for alias in node.names)]
    return names


def _arguments() -> list[object]:
    """A file of settings that an argument names counts with its contents."""
    arguments: list[object] = []
    for argument in _command_line:
        if not argument.startswith(("--local-rank=", "--local_rank=")):
            arguments.append(argument)
        if argument.endswith(_CONFIGURATION_SUFFIXES):
            with suppress(OSError, ValueError):
                arguments.append(Path(argument.rpartition("=")[2]).read_bytes())
    return arguments


def _age_s() -> float:
    """Importing PyTorch can take minutes, so the kernel is asked where that is possible."""
    age = time.monotonic() - _imported_at
    with suppress(OSError, AttributeError):
        fields = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()
        if started := int(fields[19]) / os.sysconf("SC_CLK_TCK"):
            age = max(age, time.clock_gettime(time.CLOCK_BOOTTIME) - started)
    return age


def _digest(data: bytes) -> int:
    return int.from_bytes(hashlib.sha256(data).digest()[:8])
