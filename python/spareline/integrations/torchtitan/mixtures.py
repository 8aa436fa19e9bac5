"""The weights of a recipe's mixtures, which are a setting of the run.

The log has the weights of every step, so any host can build the loader of an earlier one.
"""

import json
import math
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from torchtitan.components import data

from spareline.errors import refusal
from spareline.parallel import replica_group
from spareline.state.settings import MIXTURE

#: These read their dataset in order.
_PACKERS = data.ConcatThenSplitPackingConfig, data.FirstFitPackingConfig
_ADD_A_PHASE = "set it as it was, and add an entry with the new loader to data_phases"


def changing_mixes(
    loader: Any, change: Callable[[Any], Any], of_packer: Callable[[Any], Any] = lambda it: it
) -> Any:
    """A copy of the loader's config, with a change to each mixture that is read in order."""

    def visit(holder: Any) -> Any:
        dataset = holder.dataset
        if type(dataset) in _PACKERS:
            dataset = of_packer(visit(dataset))
        elif type(dataset) is data.DatasetMixConfig:
            parts = (visit(it) if type(it.dataset) in _PACKERS else it for it in dataset.datasets)
            dataset = change(replace(dataset, datasets=tuple(parts)))
        return replace(holder, dataset=dataset)

    return visit(loader) if type(loader) is data.GrainDataLoader.Config else loader


def weights_of(loader: Any) -> list[list[float]]:
    found: list[list[float]] = []

    def note(mix: Any) -> Any:
        found.append([float(it.weight) for it in mix.datasets])
        return mix

    changing_mixes(loader, note)
    return found


def with_weights(loader: Any, text: str) -> Any:
    """`text` is a value of the setting."""
    weights = json.loads(text)
    if list(map(len, weights)) != list(map(len, weights_of(loader))):
        raise refusal(
            f"the run has had the mixture {text}, and the recipe's {weights_of(loader)} has other "
            "sources",
            _ADD_A_PHASE,
        )

    def weigh(mix: Any) -> Any:
        pairs = zip(mix.datasets, weights.pop(0), strict=True)
        return replace(mix, datasets=tuple(replace(it, weight=weight) for it, weight in pairs))

    return changing_mixes(loader, weigh)


def logged_mixtures(loader: Any, start_step: int, first_phase: int | None) -> dict[int, str]:
    """Each value that the setting has had, by the number of the run's batches before it.

    `first_phase` is the first batch that comes from another loader.
    """
    group = replica_group.current()
    assert group is not None
    if not (own := weights_of(loader)):
        return {}
    if not all(0 < it < math.inf for mix in own for it in mix):
        raise refusal(
            f"the recipe's mixture has the weights {own}",
            "make each positive and finite; to leave a source out, give it a tiny weight",
        )
    origin, earlier = group.slot.origin, group.slot.earlier_settings
    start_step = start_step if origin is None or origin.takes == "weights" else origin.updates
    texts = [*(dict(values).get(MIXTURE) for _, values in earlier), json.dumps(own)]
    mixtures: dict[int, str] = {}
    for batches, text in zip(group.slot.first_batches_of_settings, texts, strict=True):
        # An earlier release has not logged it, and could not change it either.
        if text is None or text == next(reversed(mixtures.values()), None):
            continue
        if mixtures and first_phase is not None and start_step + batches >= first_phase:
            raise refusal(
                "the weights of the recipe's dataloader have changed, but one of its data_phases "
                "has taken over from that loader",
                _ADD_A_PHASE,
            )
        mixtures[max(batches, 1) if mixtures else 0] = text
    return mixtures
