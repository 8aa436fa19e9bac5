"""Loads saved values into the script's own dicts, lists, arrays and tensors."""

from collections import Counter
from collections.abc import (
    Callable,
    Collection,
    Iterable,
    Iterator,
    Mapping,
    MutableMapping,
    Sequence,
)
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from inspect import isfunction
from itertools import chain, repeat
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from spareline.encoding.tensors import have_same_bytes
from spareline.layout import local


class Containers:
    """A dict in `state`, or the settings in an optimizer's `param_groups`.

    The script may know an object inside it by another name, so that object gets its saved content
    in place. But once the script has assigned another to its place, either may be one that the
    script will read again, such as a row of a table. Those are replaced, and never written to.
    """

    def __init__(self, read: Callable[[], Sequence[Mapping[Any, Any]]], model: nn.Module) -> None:
        self._read, self._model = read, model
        self._first = {path: (each, _address(each)) for path, each in self._objects().items()}
        #: The paths at which the script has assigned another object, on any host.
        self.assigned: list[str] = []

    def note_assignments(self, elsewhere: Collection[str] = ()) -> None:
        now = self._objects() if self._first else {}
        for path, (first, address) in list(self._first.items()):
            if path in elsewhere or now.get(path) is not first or _address(first) != address:
                del self._first[path]
                self.assigned = [*self.assigned, path]

    def knows(self, value: object) -> bool:
        """Whether a new host has this object too, and loads into it."""
        return any(
            it is value for it in (*self._read(), *(each for each, _ in self._first.values()))
        )

    def load(self, mappings: Sequence[MutableMapping[Any, Any]], saved: Sequence[Any]) -> None:
        self.note_assignments()
        tensors = chain(self._model.parameters(), self._model.buffers())
        loader = _Loader(
            {id(each) for each, _ in self._first.values()}, set(map(_address, tensors))
        )
        for mapping, content in zip(mappings, saved, strict=True):
            loader.refill(mapping, content)

    def _objects(self) -> dict[str, Any]:
        return dict(chain(*(objects_in(each, str(i)) for i, each in enumerate(self._read()))))


class OwnAttributes(Containers):
    """Those attributes of an object in `state` that its `state_dict` has.

    Its `load_state_dict` may assign others to them. But a script that is never interrupted does not
    call that, and may know the first ones by other names.
    """

    def __init__(self, owner: Any, model: nn.Module) -> None:
        saved = owner.state_dict()
        parts = objects_in(saved, "") if isinstance(saved, Mapping | list | tuple) else ()
        addresses = {_address(saved), *(_address(each) for _, each in parts)}
        table = self._table = vars(owner)
        self._keys = [key for key, value in table.items() if _address(value) in addresses]
        self._load = partial(load_state_dict, owner)
        super().__init__(lambda: [{key: table.get(key) for key in self._keys}], model)

    def knows(self, value: object) -> bool:
        """Its `load_state_dict` may build any."""
        return True

    def load_object(self, saved: Any) -> None:
        self.note_assignments()
        # A buffer of the model that is one of them too has the same content.
        writable = {id(each) for each, _ in self._first.values()}
        loader = _Loader(writable, set(map(_address, self._model.parameters())))
        (before,) = self._read()
        self._load(saved)
        for key in self._keys:
            if key in self._table:
                self._table[key] = loader.overwrite(before[key], self._table[key])


class _Loader:
    def __init__(self, writable: set[int], taken: set[int]) -> None:
        self._writable = writable
        #: The addresses of the objects that must keep the content that they have by now.
        self._taken = taken
        #: The object that has got a saved one's content, and that one, by the latter's identity.
        self._filled: dict[int, tuple[Any, Any]] = {}

    def refill(self, mapping: MutableMapping[Any, Any], saved: Mapping[Any, Any]) -> None:
        items = [(key, self.overwrite(mapping.get(key), value)) for key, value in saved.items()]
        mapping.clear()
        for key, value in items:
            mapping[key] = value

    def overwrite(self, old: Any, new: Any) -> Any:
        """`old` with the content of `new` if that is possible, and otherwise `new`."""
        if isinstance(old, tuple) and isinstance(new, tuple):
            items = self._overwrite_items(old, new)
            fields = getattr(old, "__match_args__", ())
            is_named = isfunction(type(old).__new__) and len(fields) == len(new) > 0
            if is_named or not isfunction(type(new).__new__):
                return type(old)(*items) if is_named else type(new)(items)
            return tuple.__new__(type(new), items)
        if old is new or id(old) not in self._writable:
            return self._filled.get(id(new), (new,))[0]
        is_taken = _address(old) in self._taken
        if isinstance(old, Tensor) and isinstance(new, Tensor):
            if (old.shape, old.dtype, old.device) != (new.shape, new.dtype, new.device):
                return new
            if is_taken or 0 in old.stride():
                return old if have_same_bytes(old, new) else new
            with writing_to([old]):
                old.detach().copy_(new)
        elif is_taken:
            return new
        elif isinstance(old, np.ndarray) and isinstance(new, np.ndarray):
            if (old.shape, old.dtype) != (new.shape, new.dtype) or not old.flags.writeable:
                return new
            old[...] = new
        elif isinstance(old, list) and isinstance(new, list):
            old[:] = self._overwrite_items(old, new)
        elif isinstance(old, dict) and type(new) in (
            type(old),
            Counter if isinstance(old, Counter) else dict,
        ):
            self.refill(old, new)
        else:
            return new
        self._taken.add(_address(old))
        self._filled[id(new)] = old, new
        return old

    def _overwrite_items(self, old: Sequence[Any], new: Sequence[Any]) -> list[Any]:
        return list(map(self.overwrite, chain(old, repeat(None)), new))


def writing_to(tensors: Iterable[Tensor]) -> AbstractContextManager[object]:
    """A tensor that was made in inference mode can be written to only there."""
    return torch.inference_mode() if any(it.is_inference() for it in tensors) else nullcontext()


def load_state_dict(owner: Any, saved: Any) -> None:
    is_module = isinstance(owner, nn.Module)
    with writing_to(chain(owner.parameters(), owner.buffers()) if is_module else ()):
        owner.load_state_dict(saved)


def objects_in(holder: Any, path: str) -> Iterator[tuple[str, Any]]:
    """All that can be changed in place inside `holder`."""
    for key, value in holder.items() if isinstance(holder, Mapping) else enumerate(holder):
        if isinstance(value, Tensor | np.ndarray | list | dict):
            yield f"{path}[{key!r}]", value
        if isinstance(value, list | tuple | dict):
            yield from objects_in(value, f"{path}[{key!r}]")


def _address(value: Any) -> int:
    is_dense = isinstance(value, Tensor) and value.layout == torch.strided
    return local(value).data_ptr() if is_dense else id(value)
