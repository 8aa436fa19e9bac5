"""Changes of a recipe's data and of its tokens in a step, each from a given step on."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

from torchtitan.components.data.loader import BaseDataLoader

from spareline.errors import refusal

#: The model and its engine are built for these values of the first loader's.
_FIXED = "max_num_documents", "num_mtp_layers", "repeat"


@dataclass(frozen=True, kw_only=True)
class DataPhase:
    """What changes with a step. A field that is `None` stays as it was."""

    #: It begins with the state of the loader before it, as after a restart of plain torchtitan.
    dataloader: BaseDataLoader.Config | None = None
    #: For all groups together, as in `training`.
    num_tokens_per_train_step: int | None = None


def loaders_of(recipe: Any) -> dict[int, BaseDataLoader.Config]:
    """The later ones, each by its first batch."""
    loaders = {}
    for step, phase in _phases_of(recipe).items():
        if (loader := phase.dataloader) is not None:
            for name in _FIXED:
                if getattr(loader, name, None) != getattr(recipe.dataloader, name, None):
                    raise refusal(
                        f"data_phases[{step}] changes dataloader.{name}",
                        "give it the value of the recipe's own dataloader",
                    )
            loaders[step - 1] = loader
    return loaders


def with_each_loader(recipe: Any) -> list[Any]:
    return [recipe, *(replace(recipe, dataloader=it) for it in loaders_of(recipe).values())]


def microbatches_of(recipe: Any, first: int, first_tokens: int, together: int) -> dict[int, int]:
    """Those of a rank, by the first batch that has so many. At first they have `first_tokens`."""
    schedule, unit = {0: first}, first_tokens // first * together
    for step, phase in _phases_of(recipe).items():
        if (tokens := phase.num_tokens_per_train_step) is not None:
            if tokens <= 0 or tokens % unit:
                raise refusal(
                    f"data_phases[{step}] has {tokens} tokens in a step, which the data-parallel "
                    "ranks of all groups cannot share in whole micro-batches",
                    f"choose a multiple of {unit}",
                )
            schedule[step - 1] = tokens // unit * together
    return schedule


def _phases_of(recipe: Any) -> Mapping[int, DataPhase]:
    phases: Mapping[int, DataPhase] = getattr(recipe, "data_phases", {})
    for step, phase in phases.items():
        if type(step) is not int or step < 2 or not isinstance(phase, DataPhase):
            raise refusal(
                f"data_phases has {step!r}: {phase!r}",
                "map each phase's first step, from 2 on, to a DataPhase",
            )
    return phases
