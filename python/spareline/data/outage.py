"""Tells an outage of the data's source from a bad sample, by where an error strikes.

No class of exception does that: a missing sample and a missing mount can raise the same.
"""

import random
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any

from spareline._native import SparelineError
from spareline.data.source import EndOfStream
from spareline.data.timeout import LoaderTimeout

#: A source that fails every second request passes so many rounds once in 256 times.
_ROUNDS_MAX = 4
#: No further round begins after this long.
_ROUNDS_S = 5.0
#: How many batches ahead to look. The next ones may be bad too, and far ones may not exist.
_REACHES = (1, 4, 16, 64, 256)

_random = random.Random()


class SourceDown(Exception):
    """Other batches do not load either. Its cause is their error."""


def load_twice(load: Callable[[], Any]) -> Any:
    """The second try has new workers, so the death of one costs the run no retry."""
    try:
        return load()
    except (SparelineError, EndOfStream):
        raise
    except Exception:
        pass
    return load()


def load_or_blame(
    load: Callable[[], Any],
    load_ahead: Callable[[int], object],
    limit: Callable[[], AbstractContextManager[object]],
) -> Any:
    """The batch. It raises the batch's own error only if others load while that one fails.

    Args:
        load: Gives the batch.
        load_ahead: Loads one that is so many batches further on. No cache has that one yet.
        limit: Raises `LoaderTimeout` in its block once a load has had its time.
    """
    try:
        with limit():
            try:
                return load()
            except SparelineError:
                raise
            except Exception:
                pass
            return _load_between_others(load, load_ahead)
    except LoaderTimeout:
        pass
    with limit():
        return _load_between_others(load, load_ahead)


def _load_between_others(load: Callable[[], Any], load_ahead: Callable[[int], object]) -> Any:
    """The batch is always tried last, since the outage may have ended in between."""
    reach, until = _random.choice(_REACHES), time.monotonic() + _ROUNDS_S
    rounds = 0
    while True:
        try:
            load_ahead(_random.randint(reach // 2 + 1, reach))
        except SparelineError:
            raise
        except (LoaderTimeout, Exception) as error:
            raise SourceDown from error
        rounds += 1
        try:
            return load()
        except SparelineError:
            raise
        except Exception:
            if rounds == _ROUNDS_MAX or time.monotonic() > until:
                raise
