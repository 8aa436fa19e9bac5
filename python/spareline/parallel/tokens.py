"""Which ranks of a group compute on the same tokens. Their statistics and results count once.

Ranks with one batch have other tokens if FSDP2 averages over them, or if the script says so. They
also do if they hold the same part of the model and get different losses from it.
"""

import json
import math
from collections.abc import Sequence
from itertools import chain, combinations
from typing import Any

from spareline.heuristics import Check

SAY_WHICH = (
    'if they split the tokens, pass Run(context_parallel=mesh["cp"]) and do not reduce those '
    "numbers yourself; if they have the same ones, "
)
#: By this share, kernels that are not deterministic may change a loss.
_NOISE = 1e-4


def token_places(ranks: Sequence[Any]) -> list[list[int]]:
    """Equal for ranks with the same tokens. `ranks` is what `Sharding.compare_ranks` gathers."""
    if all(each["context_rank"] is not None for each in ranks):
        return [[*each["place"], each["context_rank"]] for each in ranks]
    places = [[*each["place"], 0] for each in ranks]
    for copies in _sets([[each["place"], each["parameters"]] for each in ranks]):
        if len(copies) == 1 or not _share_gradients(ranks[copies[0]], copies[1]):
            continue
        if len({ranks[it]["loss"] for it in copies} - {None}) < 2:
            _refuse_if_counted(copies, ranks, "hold the same parameters, and exchange floats")
            continue
        if any(copies[1] in it for it in ranks[copies[0]]["reducers"]):
            _refuse_if_counted(copies, ranks, "reduce numbers among themselves")
        for index, rank in enumerate(copies):
            places[rank][-1] = index
    for alike in _sets(places):
        losses = {it: ranks[it]["loss"] for it in alike if ranks[it]["loss"]}
        if losses and not math.isclose(min(losses.values()), max(losses.values()), rel_tol=_NOISE):
            _refuse_if_counted(list(losses), ranks, "have different losses")
    return places


def after_reductions(places: Sequence[list[int]], reducers: Sequence[Any]) -> list[list[int]]:
    """Ranks that were only found to split the tokens count once if they have added up numbers.

    `reducers` has, for each rank, the sets of ranks among which it has done so.
    """
    joined = {
        (*place[:-1],)
        for place, sets in zip(places, reducers, strict=True)
        for other in chain(*sets)
        if places[other][:-1] == place[:-1] and places[other] != place
    }
    return [[*it[:-1], 0] if (*it[:-1],) in joined else it for it in places]


def _sets(keys: Sequence[Any]) -> list[list[int]]:
    """The ranks that have each key."""
    found: dict[str, list[int]] = {}
    for rank, key in enumerate(keys):
        found.setdefault(json.dumps(key), []).append(rank)
    return list(found.values())


def _share_gradients(ours: Any, other: int) -> bool:
    smallest = min(math.prod(shape) for shape, *_ in ours["parameters"].values())
    return any(other in ranks and size >= smallest for ranks, size in ours["collectives"])


def _refuse_if_counted(which: list[int], ranks: Sequence[Any], how: str) -> None:
    names = (set(ranks[it]["stats"]) for it in which)
    if ranks[0]["evaluates"] or any(a & b for a, b in combinations(names, 2)):
        Check.SAME_TOKENS.refuse(
            f"ranks {which} get the same batch and {how}, so Spareline cannot tell whether to add "
            "up their statistics and evaluations, or to count them once",
            f"{SAY_WHICH}pass Run(context_parallel=(0, 1))",
        )
