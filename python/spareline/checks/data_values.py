"""Finds the values that loading a batch may read, such as a transform's size."""

import ctypes
import dis
import logging
import mmap
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial
from itertools import islice
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

import numpy as np
from torch import Tensor, nn
from torch.utils.data import DataLoader, Dataset

from spareline import heuristics
from spareline.checks.variables import MISSING, SCALARS, Mark, is_same
from spareline.heuristics import unless_unreadable
from spareline.pytorch.torch_compat import count_writes
from spareline.source.script import is_scripts_own
from spareline.state import digest
from spareline.state.attributes import SET_BY_SAVING

_DEPTH = 6
_ITEMS_MAX = 32
_PLACES_MAX = 512
_DIGESTED_BYTES_MAX = 64 << 20
#: What all copies of long lists and NumPy arrays may take. Each is compared in each step.
_COPIED_BYTES_MAX = 16 << 20
_TABLES = (Tensor, np.ndarray, dict)
_LOADING = ("__getitem__", "__getitems__", "__iter__", "__next__", "__len__", "__call__", "forward")
# What `set_epoch`, `set_format` and `set_transform` change in a Hugging Face dataset.
_PRIVATE_SETTINGS = ("_epoch", "_format_type", "_format_kwargs", "_format_columns")
# Hooks and saves change these all the time, and loading reads little of them.
_TRAINERS = {"Trainer", "TrainerState", "LightningModule", "LightningDataModule"}
_CONFIGS = {"PreTrainedConfig", "GenerationConfig"}

Read = Callable[[], object]
_Places = dict[str, Read]

_log = logging.getLogger(__name__)


class DataWatch:
    """Notices what the script changes in the objects of which a loader's workers have copies."""

    def __init__(self, loader: DataLoader[Any]) -> None:
        roots = {"dataset": loader.dataset, "collate_fn": loader.collate_fn}
        self._roots, self._has_warned = roots if loader.num_workers else {}, False
        self._places = DataSearch(self._roots, _COPIED_BYTES_MAX).places
        self._seen = read_all(self._places)

    def has_changed(self) -> bool:
        """Since the last call."""
        before, self._seen = self._seen, read_all(self._places)
        news = differences(before, self._seen).items()
        # An evaluation may open a file where there was `None`, but a table is data.
        names = (
            _unless_local(k)
            if isinstance(it, _TABLES) and before.get(k, MISSING) is None
            else changed_name(k, before.get(k), it)
            for k, it in news
        )
        if (name := next(filter(None, names), None)) is None:
            return False
        if not self._has_warned:
            _log.warning(
                "the loader's workers start anew whenever `%s` changes; if no sample depends on "
                'that, call spareline.host_local("%s")',
                *(name, name.rpartition(".")[2]),
            )
        self._places, self._has_warned = DataSearch(self._roots, _COPIED_BYTES_MAX).places, True
        self._seen = read_all(self._places)
        return True


class DataSearch:
    """All settings of the data's objects. Of a trainer or a model, those that loading names."""

    def __init__(self, roots: Mapping[str, object], copied_bytes_max: int = 0) -> None:
        self.places: _Places = {}
        self._room = copied_bytes_max
        self._names: set[str] = set()
        self._seen: set[int] = set()
        self._left = [(name, value, _DEPTH) for name, value in roots.items()]
        while self._left and len(self.places) < _PLACES_MAX:
            path, value, depth = self._left.pop(0)
            if depth and id(value) not in self._seen and not isinstance(value, SCALARS):
                self._seen.add(id(value))
                with unless_unreadable:
                    for name, read in self._inside(value):
                        inner = f"{path}.{name}" if name.isidentifier() else path + name
                        # A property may make a new object each time.
                        if is_same(first := read(), read()):
                            self.places[inner] = read
                        left = _DEPTH if isinstance(first, Dataset) else depth - 1
                        self._left.append((inner, first, left))

    def has_found(self, value: object) -> bool:
        return id(value) in self._seen

    def _inside(self, value: Any) -> Iterator[tuple[str, Read]]:
        if isinstance(value, type | ModuleType | logging.Logger):
            return
        if 0 < (size := _bytes_to_copy(value)) <= self._room:
            self._room -= size
            yield f"[{_ITEMS_MAX}:]", _Changes(value)
        if isinstance(value, Tensor | np.ndarray):
            yield "[...]", partial(_first_elements, value, {})
        elif isinstance(value, dict):  # Other keys may be those of a cache.
            for key in islice(value, _ITEMS_MAX):
                yield f"[{key!r}]", partial(value.get, key, MISSING)
        elif isinstance(value, list | tuple):
            if value:
                yield "[:]", partial(_first_items, value)
            # A longer one has samples, and not transforms.
            for index in range(len(value) if len(value) <= _ITEMS_MAX else 0):
                if not isinstance(item := value[index], SCALARS):
                    yield f"[{index}]", partial(_itself, item)
        elif isinstance(value, partial):
            yield from _attributes(value, ["func", "args", "keywords"])
        elif isinstance(value, MethodType):
            yield from self._in_code(value.__func__, type(value.__self__))
            yield "self", partial(_itself, value.__self__)
        elif isinstance(value, FunctionType):
            yield from self._in_code(value, None)
        elif _is_of(value, _TRAINERS | _CONFIGS) or _is_trained(value):
            names = self._names - SET_BY_SAVING if _is_of(value, _CONFIGS) else self._names
            yield from _attributes(value, [it for it in sorted(names) if hasattr(value, it)])
        else:
            yield from self._in_object(value)

    def _in_object(self, value: Any) -> Iterator[tuple[str, Read]]:
        own = [it for it in type(value).__mro__ if is_scripts_own(it.__module__)]
        for name in _LOADING:
            yield from self._in_code(getattr(type(value), name, None), type(value))
        names = {*vars(value), *(k for it in own for k in vars(it) if k in self._names)}
        names = {it for it in names if not hasattr(getattr(type(value), it, None), "__get__")}
        names = {it for it in names if it[0] != "_" or it in self._names or it in _PRIVATE_SETTINGS}
        if isinstance(value, nn.Module):
            names = (names - {"training"}) | dict(value.named_children()).keys()
        yield from _attributes(value, sorted(names))
        if own:
            yield "[vars]", partial(_names_of, value, frozenset(self._names))

    def _in_code(self, function: Any, kind: Any) -> Iterator[tuple[str, Read]]:
        """The variables of one of the script's functions, and of the methods that it names."""
        function = getattr(function, "fget", function)
        if not isinstance(function, FunctionType) or not is_scripts_own(function.__module__):
            return
        if id(code := function.__code__) in self._seen:
            return
        self._seen.add(id(code))
        self._names |= (names := _names_in(code))
        for name in sorted(names):
            yield from self._in_code(getattr(kind, name, None), kind)
        for name in sorted(_globals_in(code) & function.__globals__.keys()):
            yield name, partial(function.__globals__.get, name, MISSING)
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            yield name, partial(getattr, cell, "cell_contents")


class _Changes:
    """Counts the changes of a list or a NumPy array, which keep no count of their writes."""

    def __init__(self, items: Any) -> None:
        self._items, self._count = items, 0
        self._kind: Any = list if isinstance(items, list) else bytearray
        self._copy = self._kind(self._contents())

    def _contents(self) -> Any:
        if isinstance(items := self._items, list):
            return items
        # This order needs no copy, even of a transposed array.
        return items.tobytes() if items.dtype.hasobject else items.ravel("K").view(np.uint8).data

    def __call__(self) -> int:
        contents = self._contents()
        with suppress(Exception):  # A new item may be an array, which cannot be compared so.
            if self._copy == contents:
                return self._count
        self._copy, self._count = self._kind(contents), self._count + 1
        return self._count


def _bytes_to_copy(value: object) -> int:
    """0 if its first items are all there are, or if no copy in a worker can become old."""
    if isinstance(value, list):
        return 8 * len(value) * (len(value) > _ITEMS_MAX)
    if type(value) is np.ndarray and value.flags.writeable and not _is_shared(value):
        return value.nbytes * (value.size > _ITEMS_MAX)
    return 0


def _is_shared(memory: object) -> bool:
    """The workers see every write to such memory, and may fill a cache there themselves."""
    if isinstance(memory, np.ndarray):
        return _is_shared(memory.base)
    if isinstance(memory, memoryview):
        return _is_shared(memory.obj)
    if isinstance(memory, Tensor):
        return bool(memory.is_shared())
    return isinstance(memory, mmap.mmap | ctypes.Array)


def _is_of(value: object, kinds: set[str]) -> bool:
    return any(base.__name__ in kinds for base in type(value).__mro__)


def _is_trained(value: object) -> bool:
    return isinstance(value, nn.Module) and any(it.requires_grad for it in value.parameters())


def _attributes(owner: object, names: Iterable[str]) -> Iterator[tuple[str, Read]]:
    return ((name, partial(getattr, owner, name, MISSING)) for name in names)


def _names_in(code: CodeType) -> set[str]:
    inner = (_names_in(it) for it in code.co_consts if isinstance(it, CodeType))
    texts = (it for it in code.co_consts if isinstance(it, str) and it.isidentifier())
    return {*code.co_names, *texts}.union(*inner)


def _globals_in(code: CodeType) -> set[str]:
    """A variable of the script's loop may have the name of an attribute, or of a batch's key."""
    inner = (_globals_in(it) for it in code.co_consts if isinstance(it, CodeType))
    own = {it.argval for it in dis.get_instructions(code) if it.opname == "LOAD_GLOBAL"}
    return own.union(*inner)


def _names_of(owner: object, read: frozenset[str]) -> Mark:
    """A hook may set an attribute that loading asks for with `getattr`."""
    return Mark(sorted(read & vars(owner).keys()))


def _first_items(items: list[Any] | tuple[Any, ...]) -> Mark:
    return Mark([len(items), *(it if type(it) in SCALARS else id(it) for it in items[:_ITEMS_MAX])])


def _first_elements(array: Any, digests: dict[int, int]) -> str | None:
    if isinstance(array, Tensor):
        is_plain = type(array) is Tensor and array.is_cpu and not array.is_sparse
        if not is_plain:
            return None
        is_long = array.numel() > _ITEMS_MAX and not array.is_inference()
        return repr([array.view(-1)[:_ITEMS_MAX].tolist(), is_long and _version(array, digests)])
    return repr(array.flat[:_ITEMS_MAX].tolist())


def _version(tensor: Tensor, digests: dict[int, int]) -> int:
    """Each pass writes the same values to a model's buffer again, so a count is the last resort."""
    writes = count_writes(tensor)
    if tensor.nbytes > _DIGESTED_BYTES_MAX:
        return writes
    if writes not in digests:
        digests.clear()
        digests[writes] = digest.of_tensors({"data": tensor})
    return digests[writes]


def _itself(value: object) -> object:
    return value


def read_all(places: _Places) -> dict[str, object]:
    values = {}
    for name, read in places.items():
        with suppress(Exception):
            values[name] = read()
    return values


def differences(before: dict[str, object], now: dict[str, object]) -> dict[str, object]:
    return {k: v for k, v in now.items() if (old := before.get(k)) is not v and not is_same(old, v)}


def changed_name(path: str, before: Any, now: Any) -> str | None:
    """`None` if a hook that has loaded a sample explains the change, or the script has."""
    if path.endswith("[vars]"):
        return None if not (new := set(now) ^ set(before)) else _unless_local(path[:-6], min(new))
    if path.endswith("]") and (now is MISSING or before is MISSING):  # A cache has been emptied.
        return None
    is_setting = isinstance(now, (*SCALARS, list, tuple, Mark)) or callable(now)
    return _unless_local(path) if is_setting or before is not None else None


def _unless_local(*parts: str) -> str | None:
    names = [it.partition("[")[0] for it in ".".join(parts).removesuffix("[...]").split(".")]
    return ".".join(names) if heuristics.host_locals.isdisjoint(names) else None
