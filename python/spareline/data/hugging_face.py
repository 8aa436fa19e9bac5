"""Keeps the readers of one streaming Hugging Face dataset apart.

Such a dataset is a chain of iterables that hold its position. `split_dataset_by_node`, `map` and
the like copy only the last link. So two datasets that derive from one move each other's position,
and a host reads two whenever it computes another group's batch.
"""

import copy
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

_PREPARE = "_prepare_ex_iterable_for_iteration"


@contextmanager
def unshared_positions() -> Iterator[None]:
    """Each dataset that is built or begins an iteration in this block gets a chain of its own.

    It patches the class, because a script's `build` may keep its dataset where no search finds it.
    """
    module: Any = sys.modules.get("datasets.iterable_dataset")
    prepare = getattr(getattr(module, "IterableDataset", None), _PREPARE, None)
    if prepare is None:
        yield
        return

    def copied(value: Any) -> Any:
        if type(value) in (list, tuple):
            return type(value)(map(copied, value))
        if isinstance(value, module._BaseExamplesIterable):
            value = copy.copy(value)
            links = vars(value).keys() & {"ex_iterable", "ex_iterables"}
            vars(value).update({name: copied(vars(value)[name]) for name in links})
        return value

    def prepare_copy(dataset: Any, *args: Any, **kwargs: Any) -> Any:
        dataset._ex_iterable = copied(dataset._ex_iterable)
        return prepare(dataset, *args, **kwargs)

    setattr(module.IterableDataset, _PREPARE, prepare_copy)
    try:
        yield
    finally:
        setattr(module.IterableDataset, _PREPARE, prepare)
