"""Keeps the script's own splits of its data as they are under DDP."""

import os
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from typing import Any

from spareline.data.microbatches import _pause_generators
from spareline.integrations.hooks import names_in

#: Takes the generators back to the start of `fit`, by the seed that `seed_everything` had then.
_at_fit: dict[str | None, Callable[[], None]] = {}


def draw_as_in_fit(*, is_fit: bool) -> None:
    """DDP resets the seed before each `setup`, so that all stages draw the same split.

    This leaves that of `fit` alone, because a run that exists has trained on it.
    """
    seed = os.environ.get("PL_GLOBAL_SEED")
    if is_fit and seed is not None:
        _at_fit[seed] = _pause_generators()
    elif seed in _at_fit:
        _at_fit[seed]()


def around_splits_by_rank(trainer: Any, block: Callable[[], AbstractContextManager[None]]) -> None:
    """Puts each hook that builds a loader into the block, if it asks for the world's size."""
    fit = trainer.fit_loop
    others = trainer.validate_loop, trainer.test_loop, trainer.predict_loop
    for source in (it._data_source for it in (fit, fit.epoch_loop.val_loop, *others)):
        vars(source)["dataloader"] = partial(_build_loader, source, block)


def _build_loader(source: Any, block: Callable[[], AbstractContextManager[None]]) -> Any:
    if source.is_module() and "world_size" in names_in(getattr(source.instance, source.name)):
        with block():
            return type(source).dataloader(source)
    return type(source).dataloader(source)
