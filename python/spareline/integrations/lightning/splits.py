"""Keeps the script's own splits of its data as they are under DDP."""

import os
from collections.abc import Callable

from spareline.data.microbatches import _pause_generators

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
