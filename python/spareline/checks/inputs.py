"""Describes all that the result of a warm-up check may depend on, beside the run's state and data.

A verdict is kept under the digest of this description. So a difference that is left out may let a
wrong script pass, whereas a needless one only costs passes. A setting may come from any file,
variable or service, so it is described where it ends up: in a value that the pass may read.
"""

import ast
import os
import platform
import sys
from collections.abc import Collection, Iterable, Iterator
from enum import Enum
from functools import partial
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline import heuristics
from spareline.checks.variables import COLLECTIONS, SCALARS, Search
from spareline.data.fingerprint import checksum
from spareline.heuristics import Check
from spareline.source import job, libraries

# Of a value with more items in all, the first pass's gradient shows what the checks read.
_ITEMS_MAX, _DEPTH_MAX = 1 << 16, 5
_PLAIN = (*SCALARS, bytes, Enum, np.generic, torch.dtype, range)


def of_code(imported_before_pass: Collection[str]) -> list[object] | None:
    """`None` if a library was written after this process began, which may run its earlier code."""
    # What `torch.compile` imports and generates depends on what its cache holds.
    names = (it for it in list(sys.modules) if it in imported_before_pass or it[:6] != "torch.")
    if (loaded := libraries.describe(names)) is None:
        return None
    checks = [check.value for check in Check if check.is_on]
    return [job.identity(), checks, sorted(heuristics.host_locals), loaded]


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


def of_values(
    values: Iterable[tuple[str, object]], code: Iterable[ast.AST], search: Search
) -> list[object]:
    """The named values, the arguments that functions hold, and the environment that these name."""
    # Each of a model's closures brings the values of all those that have the same code.
    values = {(it[0], id(it[1])): it for it in (*values, *_bound_arguments(search))}.values()
    constants = (it.value for it in code if isinstance(it, ast.Constant))
    texts = {it for it in (*constants, *(it for _, it in values)) if type(it) is str}
    environment = sorted((it, os.environ[it]) for it in texts.intersection(os.environ))
    names = texts | search.members
    return [sorted((name, _Text(search, names).of(it)) for name, it in values), environment]


def _bound_arguments(search: Search) -> Iterator[tuple[str, object]]:
    """No variable has the defaults of a function, or what a `partial` adds to its calls."""
    for each in search.found.values():
        pairs: list[tuple[str, object]] = []
        if type(each) is partial:
            pairs = [*((str(nth), it) for nth, it in enumerate(each.args)), *each.keywords.items()]
        elif type(each) is FunctionType and search.is_own(each.__module__):
            code = each.__code__
            names = reversed(code.co_varnames[: code.co_argcount])
            pairs += zip(names, reversed(each.__defaults__ or ()), strict=False)
            pairs += [(each.__qualname__, each), *(each.__kwdefaults__ or {}).items()]
        yield from (it for it in pairs if it[0] not in heuristics.host_locals)


class _Text:
    """Describes one value, in the same way in every process."""

    def __init__(self, search: Search, names: set[str]) -> None:
        """`names` has the attributes and keys that the script's code may ask for."""
        self._search, self._names, self._items_left = search, names, _ITEMS_MAX

    def of(self, value: object, depth: int = _DEPTH_MAX) -> str:
        kind, inner = type(value), partial(self.of, depth=depth - 1)
        if issubclass(kind, _PLAIN):
            return repr(value)
        if isinstance(value, type | FunctionType | BuiltinFunctionType | MethodType):
            line = value.__code__.co_firstlineno if isinstance(value, FunctionType) else None
            return f"{value.__module__}.{value.__qualname__}:{line}"
        if isinstance(value, Tensor | np.ndarray):
            is_read = kind in (Tensor, np.ndarray) and self._may_read(int(np.prod(value.shape)))
            return f"{value.dtype}{list(value.shape)}{checksum(value) if is_read else ''}"
        if not depth:
            return kind.__qualname__
        if isinstance(value, partial):
            return inner((value.func, value.args, value.keywords))
        if isinstance(value, (*COLLECTIONS, tuple, frozenset)):
            if not self._may_read(len(value)):
                return f"{len(value)} items"
            if isinstance(value, dict):
                return str([(inner(key), inner(it)) for key, it in value.items()])
            items = list(map(inner, value))
            return str(sorted(items) if isinstance(value, set | frozenset) else items)
        settings = sorted(self._settings_in(value).items())
        shown = [(key, inner(it)) for key, it in settings if self._may_read(1)]
        return f"{kind.__qualname__}{shown}"

    def _may_read(self, items: int) -> bool:
        is_small = items <= self._items_left
        self._items_left -= items * is_small
        return is_small

    def _settings_in(self, owner: Any) -> dict[str, object]:
        """What a library's object holds. The attributes of the script's are values of their own."""
        kind, names, found = type(owner), self._names, dict[str, object]()
        is_ours = kind.__module__.startswith("spareline.")
        if is_ours or isinstance(owner, nn.Module | Optimizer | ModuleType):
            return found
        with heuristics.unless_unreadable:
            table = dict(vars(owner))
            if not self._search.is_own(kind.__module__):
                public = (k for k, it in table.items() if k[:1] != "_" and isinstance(it, _PLAIN))
                found = {k: table[k] for k in names.intersection(table).union(public)}
            elif hasattr(kind, "__getattr__"):
                found = table
        # Such as the configurations of OmegaConf and ml_collections.
        if hasattr(kind, "keys") and hasattr(kind, "__getitem__"):
            with heuristics.unless_unreadable:
                for key in names.intersection(owner.keys()):
                    with heuristics.unless_unreadable:
                        found[key] = owner[key]
        return {key: it for key, it in found.items() if key not in heuristics.host_locals}
