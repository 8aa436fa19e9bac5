"""Describes all that the result of a warm-up check may depend on, beside the run's state and data.

A verdict is kept under the digest of this description. So a difference that is left out may let a
wrong script pass, whereas a needless one only costs passes. A setting may come from any file,
variable or service, so it is described where it ends up: in a value that the pass may read.
"""

import ast
import hashlib
import os
import platform
import sys
import sysconfig
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from enum import Enum
from functools import partial
from pathlib import Path
from types import BuiltinFunctionType, FunctionType, MethodType

import numpy as np
import torch
from torch import Tensor

from spareline import heuristics, job, script
from spareline.checks.variables import COLLECTIONS, SCALARS
from spareline.data.fingerprint import checksum
from spareline.heuristics import Check

_STANDARD_LIBRARY = sysconfig.get_path("stdlib")
# Of a larger collection, array or tensor, the first pass's gradient shows what the checks read.
_ITEMS_MAX = 1 << 16


def of_code(imported_before_pass: Collection[str]) -> list[object] | None:
    """`None` if a library was written after this process began, which may run its earlier code."""
    # What `torch.compile` imports and generates depends on what its cache holds.
    names = (it for it in list(sys.modules) if it in imported_before_pass or it[:6] != "torch.")
    libraries = {name: file for name in names if (file := _library_file(name))}
    if any(map(job.was_written_since_start, libraries.values())):
        return None
    return [
        job.identity(),
        [check.value for check in Check if check.is_on],
        sorted(heuristics.host_locals),
        sorted((name, _contents(file)) for name, file in libraries.items()),
        sorted(_installed()),
    ]


def of_machine(device: torch.device) -> list[object]:
    """What decides which kernels run."""
    is_gpu = device.type == "cuda"
    return [
        sys.version,
        platform.machine(),
        torch.cuda.get_device_name(device) if is_gpu else torch.backends.cpu.get_cpu_capability(),
        torch.get_num_threads(),
        torch.get_deterministic_debug_mode(),
    ]


def of_values(values: Iterable[tuple[str, object]], code: Iterable[ast.AST]) -> list[object]:
    """The named values, and each variable of the environment that they or the code name."""
    values = list(values)
    constants = (it.value for it in code if isinstance(it, ast.Constant))
    texts = {it for it in (*constants, *(it for _, it in values)) if type(it) is str}
    environment = sorted((it, os.environ[it]) for it in texts.intersection(os.environ))
    return [sorted((name, _describe(it, depth=3)) for name, it in values), environment]


def _describe(value: object, depth: int) -> str:
    """The same in every process. An object's attributes are values of their own."""
    kind, inner = type(value), partial(_describe, depth=depth - 1)
    if issubclass(kind, (*SCALARS, bytes, Enum, np.generic, torch.dtype, range)):
        return repr(value)
    if isinstance(value, type | FunctionType | BuiltinFunctionType | MethodType):
        line = value.__code__.co_firstlineno if isinstance(value, FunctionType) else None
        return f"{value.__module__}.{value.__qualname__}:{line}"
    if isinstance(value, partial) and depth:
        return inner((value.func, value.args, value.keywords))
    if isinstance(value, (*COLLECTIONS, tuple, frozenset)) and depth:
        if len(value) > _ITEMS_MAX:
            return f"{len(value)} items"
        items = list(map(inner, value.items() if isinstance(value, dict) else value))
        return str(sorted(items) if isinstance(value, set | frozenset) else items)
    if isinstance(value, Tensor | np.ndarray):
        is_read = kind in (Tensor, np.ndarray) and np.prod(value.shape) <= _ITEMS_MAX
        return f"{value.dtype}{list(value.shape)}{checksum(value) if is_read else ''}"
    return kind.__qualname__


def _library_file(module: str) -> Path | None:
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__")
    # A launcher writes its `sitecustomize` as it starts.
    if not isinstance(file, str) or module == "sitecustomize" or script.is_scripts_own(module):
        return None
    is_standard = file.startswith(_STANDARD_LIBRARY) and "-packages/" not in file
    return None if is_standard else Path(file)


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
