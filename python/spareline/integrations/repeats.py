"""For a script's hook that is called in another process, or at another time, than under DDP."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

from torch import nn
from torch.utils.hooks import RemovableHandle

from spareline import Run
from spareline.state.attributes import OF_EVERY_MODULE


@contextmanager
def undoing_changes(run: Run, model: nn.Module, callbacks: Iterable[object]) -> Iterator[None]:
    """Also of the modules and of PyTorch's hooks. A callback keeps its earlier handles."""
    tables = (vars(it).get(name) for it in model.modules() for name in OF_EVERY_MODULE)
    structure = [(it, dict(it)) for it in tables if isinstance(it, dict)]
    held = [(vars(it), k, v) for it in callbacks for k, v in vars(it).items() if _has_handles(v)]
    added: list[RemovableHandle] = []
    plain = RemovableHandle.__init__

    def note(handle: RemovableHandle, *args: Any, **kwargs: Any) -> None:
        plain(handle, *args, **kwargs)
        added.append(handle)

    def remove_if_added(handle: RemovableHandle) -> None:
        if handle in added:
            remove(handle)

    remove = RemovableHandle.remove
    with run.adapter.undoing_changes():
        try:
            with patch.multiple(RemovableHandle, __init__=note, remove=remove_if_added):
                yield
        finally:
            for handle in added:
                handle.remove()
            for table, key, value in held:
                table[key] = value
            for table, before in structure:
                if list(map(id, table.values())) != list(map(id, before.values())):
                    table.clear()
                    table.update(before)


def _has_handles(value: object) -> bool:
    items: Any = value.values() if isinstance(value, dict) else value
    first = next(iter(items), None) if isinstance(value, list | tuple | dict) else value
    return isinstance(first, RemovableHandle)
