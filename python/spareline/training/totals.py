"""The results of a shared evaluation: as the script has them, as they are added, and in a step.

The leader adds `Figures`, whose keys hold each result's name, type and shape.

A host that catches up or replays gets only a step's sum. So for `on_step`, every batch of the next
step carries the total as a statistic, and each host reads the mean of those:

    | 1 | the keys, byte by byte | each number, as floats of 12 bits | is +inf | is -inf |

Such floats add exactly for up to 4,096 batches, so the mean of equal totals has their very bits.
None may be infinite, which would count as a fault. A NaN is marked as both infinities.
"""

import json
import logging
import math
from collections.abc import Collection, Iterable, Mapping
from typing import Any

import numpy as np
import torch
from torch import Tensor

from spareline.errors import refusal
from spareline.heuristics import Check
from spareline.layout import layout_of
from spareline.parallel.tokens import SAY_WHICH

Figures = dict[str, list[float]]

#: The name of the statistic that carries a total.
CARRIED = "spareline.evaluation"

_NUMBERS_MAX, _KEY_BYTES_MAX = 1024, 4096
_TERMS, _TERM_BITS = 5, 12
_INTEGER_MAX, _CARRIED_MAX = 2**53, 2.0**112
#: By this share a result may differ between ranks, whose kernels round differently.
_ROUNDING = 0.01
#: The same for two computations on one rank.
_NOISE = 1e-3
_RETURN_SUMS = 'return sums and counts by name, as in {"loss": loss_sum, "tokens": count}'

_log = logging.getLogger(__name__)


def figures_of(result: object) -> Figures:
    """`result` is what the script's function has returned."""
    if not isinstance(result, Mapping) or not all(isinstance(name, str) for name in result):
        raise refusal(
            f"the function of run.evaluate() returned a {type(result).__name__} without names",
            _RETURN_SUMS,
        )
    figures = {}
    for name, value in result.items():
        if isinstance(value, Tensor):
            value = layout_of(value).as_plain(value.detach()).cpu()
            value = (value.double() if value.is_floating_point() else value).numpy()
        is_numeric = isinstance(value, int | float | np.ndarray | np.generic)
        if not is_numeric or (array := np.asarray(value)).dtype.kind not in "biuf":
            raise refusal(
                f"the evaluation's {name!r} is a {type(value).__name__} that cannot be added up",
                f"{_RETURN_SUMS}, each a real number or a tensor",
            )
        key = json.dumps([name, array.dtype.kind == "f", array.shape], separators=(",", ":"))
        figures[key] = array.astype(np.float64).flatten().tolist()
    _check_size(figures)
    return figures


def add(results: Iterable[Figures]) -> Figures:
    total: Figures = {}
    for key, row in (item for each in results for item in each.items()):
        total[key] = [a + b for a, b in zip(total.get(key, [0.0] * len(row)), row, strict=True)]
    return total


def count_once(results: Iterable[Figures], unsteady: Collection[str] = ()) -> Figures:
    """For ranks with the same tokens, which must agree in all but the `unsteady` results."""
    once, differing = _compare(results)
    for name in sorted(differing.difference(unsteady)):
        Check.SAME_TOKENS.refuse(
            f"ranks that evaluate the same share have returned different values as {name!r}",
            f"{SAY_WHICH}return it on only one of them, or under a name for each",
        )
    return once


def disputed(results: Iterable[Figures]) -> set[str]:
    """The names in which ranks with the same tokens differ."""
    return _compare(results)[1]


def unsteady(first: Figures, again: Figures) -> set[str]:
    """The names that do not follow from a rank's tokens, such as a duration's."""
    return _compare([first, again], _NOISE)[1]


def _compare(results: Iterable[Figures], within: float = _ROUNDING) -> tuple[Figures, set[str]]:
    """Each name's first value, and the names with others. Zeros, as of a stage, hide no result."""
    once: dict[str, tuple[str, list[float]]] = {}
    differing = set()
    for key, row in (item for each in results for item in each.items()):
        name = json.loads(key)[0]
        _, first = once.setdefault(name, (key, row))
        if not any(first) and (any(row) or len(row) > len(first)):
            once[name] = key, row
        elif any(row) and (
            len(row) != len(first) or math.dist(first, row) > within * math.hypot(*first)
        ):
            differing.add(name)
    return dict(once.values()), differing


def for_script(total: Figures) -> dict[str, Any]:
    """Python's numbers, and tensors on the CPU for results that have dimensions."""
    _check_size(total)
    sums: dict[str, Tensor] = {}
    for key, row in sorted(total.items()):
        name, is_float, shape = json.loads(key)
        if not is_float and max(map(abs, row), default=0) >= _INTEGER_MAX:
            raise refusal(
                f"the evaluation's {name!r} adds up to 2**53 or more, which would be rounded",
                "return it as a float, or count in larger units",
            )
        value = torch.tensor(row, dtype=torch.float64, device="cpu").view(shape)
        if name in sums and sums[name].shape != value.shape:
            raise refusal(
                f"the evaluation's {name!r} has the shape {list(sums[name].shape)} in one share, "
                f"and {shape} in another",
                "sum it over the samples, and leave it out of a share that has none",
            )
        sums[name] = sums.get(name, 0) + (value if is_float else value.round().long())
    return {name: value if value.dim() else value.item() for name, value in sums.items()}


def to_carried(total: Figures | None) -> Tensor:
    floats = np.zeros(1 + _KEY_BYTES_MAX + (_TERMS + 2) * _NUMBERS_MAX, np.float32)
    if total is not None:
        keys, rest = _keys(total), np.array([it for key in sorted(total) for it in total[key]])
        floats[: 1 + len(keys)] = [1, *keys]
        rows = floats[1 + _KEY_BYTES_MAX :].reshape(-1, _NUMBERS_MAX)[:, : len(rest)]
        rows[_TERMS:] = ~(rest < _CARRIED_MAX), ~(rest > -_CARRIED_MAX)
        rest = np.where(abs(rest) < _CARRIED_MAX, rest, 0)
        for row in rows[:_TERMS]:
            mantissa, exponent = np.frexp(rest)
            row[:] = np.ldexp(np.trunc(np.ldexp(mantissa, _TERM_BITS)), exponent - _TERM_BITS)
            rest -= row
    return torch.from_numpy(floats)


def from_carried(summed: Tensor) -> dict[str, Any] | None:
    if not (batches := float(summed[0])):
        return None
    mean = summed[1:].double() / batches
    rows = mean[_KEY_BYTES_MAX:].view(-1, _NUMBERS_MAX)
    above, below = torch.where(rows[_TERMS:] > 0, math.inf, 0)
    numbers = (rows[:_TERMS].sum(0) + above - below).tolist()
    # Groups can have different totals after a change of leader. An error would fail every replay.
    if mean[:_KEY_BYTES_MAX].frac().any():
        _log.warning("on_step gets no evaluation, because a share gave other names the second time")
        return None
    total = {}
    for key in bytes(mean[:_KEY_BYTES_MAX].int().tolist()).decode().rstrip("\0").splitlines():
        count = math.prod(json.loads(key)[-1])
        total[key], numbers = numbers[:count], numbers[count:]
    return for_script(total)


def _keys(figures: Figures) -> bytes:
    return "\n".join(sorted(figures)).encode()


def _check_size(figures: Figures) -> None:
    if (count := sum(map(len, figures.values()))) > _NUMBERS_MAX:
        raise refusal(
            f"the evaluation has {count} numbers, but at most {_NUMBERS_MAX} are added up",
            "return sums, and no value for each sample; or evaluate in `with run.evaluating():`",
        )
    if len(_keys(figures)) > _KEY_BYTES_MAX:
        raise refusal(
            f"the evaluation's {len(figures)} names take over {_KEY_BYTES_MAX} bytes",
            "shorten them, or put several numbers into one tensor",
        )
