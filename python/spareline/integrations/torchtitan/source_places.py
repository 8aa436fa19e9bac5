"""Keeps the place in each source of a map-style mixture when the weights change.

Grain's state for such a mixture is one index, from which the weights give the place in each source.
So other weights would repeat one source's documents, and pass over another's. Here a mixture is a
list of stretches of indices. Each has its weights, and a shift for each source that makes it go on
where the stretch before has ended. The list is one more entry of the loader's state.
"""

import json
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import grain.python as grain
from grain._src.python.dataset.transformations.mix import SelectionWithProportionsMap
from torchtitan.components.data import FirstFitPackingConfig

from spareline.integrations.torchtitan.mixtures import changing_mixes

_KEY = "spareline_stretches"


class _Stretch(NamedTuple):
    first: int
    weights: list[float]
    shifts: list[int]


class _Selection(grain.DatasetSelectionMap):  # type: ignore[misc]
    def __init__(self, sources: Sequence[Any], weights: list[float]) -> None:
        self._sources, self._weights = sources, weights
        self._length = len(SelectionWithProportionsMap(sources, weights))
        self.follow([])

    @property
    def stretches(self) -> list[_Stretch]:
        return [it for it, _ in self._maps]

    def follow(self, stretches: Sequence[Any]) -> None:
        """Without any, it is Grain's own mixture."""
        own = [_Stretch(*it) for it in stretches or [(0, self._weights, [0] * len(self._weights))]]
        self._maps = [(it, SelectionWithProportionsMap(self._sources, it.weights)) for it in own]

    def has_own_weights(self, stretches: Sequence[Any]) -> bool:
        return bool(_Stretch(*stretches[-1]).weights == self._weights)

    def take_over_at(self, index: int) -> None:
        last, theirs = self._maps[-1]
        index = max(index, last.first)  # A packer may have put back the document before that.
        ours = SelectionWithProportionsMap(self._sources, self._weights)
        places = zip(last.shifts, _counts(theirs, index), _counts(ours, index), strict=True)
        shifts = [shift + had - would_have for shift, had, would_have in places]
        self.follow([*self.stretches, (index, self._weights, shifts)])

    def __len__(self) -> int:
        return self._length

    def __getitem__(self, index: int) -> tuple[int, int]:
        stretch, plain = next(it for it in reversed(self._maps) if it[0].first <= index)
        source, place = plain[index]
        return source, place + stretch.shifts[source]


def _counts(plain: Any, index: int) -> Iterator[int]:
    """How many elements of each source come before that index."""
    shares = plain._proportions
    for place, share in enumerate(shares):
        rest = sum(shares[place + 1 :])
        of_rest = index * rest // (share + rest)
        yield index - of_rest
        index = of_rest


class _Watched(grain.IterDataset):  # type: ignore[misc]
    def __iter__(self) -> Any:
        self._iterator = iter(self._parent)
        return self._iterator


class _Bins(_Watched):
    """Their state is the place before all of them, and how many have been given out."""

    def fill_open_ones(self) -> None:
        if self._iterator.get_state()["next_row"]:
            next(self._iterator, None)


@dataclass(frozen=True)
class _BinsConfig:
    plain: Any
    built: list[_Bins]

    def build(self, **arguments: Any) -> _Bins:
        self.built.append(bins := _Bins(self.plain.build(**arguments)))
        return bins


class _Mixture(_Watched):
    def __init__(self, selection: _Selection, dataset: Any) -> None:
        super().__init__(dataset)
        self.selection = selection

    @property
    def next_index(self) -> int:
        return int(self._iterator.get_state()["next_index"])


@dataclass(frozen=True)
class _MixtureConfig:
    plain: Any
    built: list[_Mixture]

    def build(self, *, context: Any, **others: Any) -> Any:
        dataset = self.plain.build(context=context, **others)
        if not isinstance(dataset, grain.MapDataset):
            return dataset  # Its state has one for each source.
        selection = _Selection(dataset.parents, [float(it.weight) for it in self.plain.datasets])
        dataset = grain.MapDataset.select_from_datasets(dataset.parents, selection)
        self.built.append(_Mixture(selection, dataset.to_iter_dataset(context.read_options)))
        return self.built[-1]


class PlaceKeepingLoader:
    """Unless it `takes_over`, it loads a state of other weights as plain torchtitan does."""

    def __init__(self, config: Any, arguments: Mapping[str, Any], *, takes_over: bool) -> None:
        self._mixtures: list[_Mixture] = []
        #: The inner ones come first.
        self._bins: list[_Bins] = []
        config = changing_mixes(
            config,
            lambda it: _MixtureConfig(it, self._mixtures),
            lambda it: _BinsConfig(it, self._bins) if type(it) is FirstFitPackingConfig else it,
        )
        self._loader, self._takes_over = config.build(**arguments), takes_over
        self.close = self._loader.close

    def __iter__(self) -> Any:
        return iter(self._loader)

    def state_dict(self) -> dict[str, Any]:
        stretches = [it.selection.stretches for it in self._mixtures]
        state: dict[str, Any] = self._loader.state_dict()
        return state | {_KEY: json.dumps(stretches)} if stretches else state

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        saved, changed = json.loads(state.get(_KEY, "[]")), []
        if len(saved) != len(self._mixtures):
            saved = [[]] * len(self._mixtures)
        for mixture, stretches in zip(self._mixtures, saved, strict=True):
            is_other = bool(stretches) and not mixture.selection.has_own_weights(stretches)
            mixture.selection.follow([] if is_other and not self._takes_over else stretches)
            changed += [mixture] * (is_other and self._takes_over)
        self._loader.load_state_dict(plain_state(state))
        for bins in reversed(self._bins) if changed else ():
            bins.fill_open_ones()
        # Each packer has now read its open rows again, so only from here on are the indices unused.
        for mixture in changed:
            mixture.selection.take_over_at(mixture.next_index)
        if changed:  # This drops what has been read ahead.
            self._loader.load_state_dict(plain_state(state))


def plain_state(state: Mapping[str, Any]) -> dict[str, Any]:
    return {key: it for key, it in state.items() if key != _KEY}


def repeats_in_plain(state: Mapping[str, Any]) -> int:
    """How many documents a loader would repeat that has only the `plain_state`."""
    lasts = (_Stretch(*it[-1]) for it in json.loads(state.get(_KEY, "[]")))
    return sum(shift for it in lasts for shift in it.shifts if shift > 0)
