"""torchtitan's data loaders, opened for whichever group a host computes for.

torchtitan builds one loader for a fixed data-parallel rank. Here the rank in the whole run is
`group * ranks + rank`, as it is with `dp_replicate`, and a host's group can change.
"""

import json
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import Any

from torchtitan.components.data.loader import BaseDataLoader, DataloaderExhaustedError
from torchtitan.components.data.types import TrainingMicrobatch
from torchtitan.config import Configurable

from spareline.data.stream import Mixtures, Stream, StreamShard
from spareline.integrations.torchtitan.mixtures import weights_of, with_weights
from spareline.integrations.torchtitan.source_places import PlaceKeepingLoader, plain_state

#: One rank's microbatches for one step.
StepData = list[TrainingMicrobatch]
#: Overwrites the state of new loaders with that of a checkpoint.
Load = Callable[[dict[str, Any]], None]


class GroupLoaders(Configurable):  # type: ignore[misc]
    """Stands in for the trainer's loader, and keeps the arguments that it was to be built with."""

    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):  # type: ignore[misc]
        loader: BaseDataLoader.Config

    @classmethod
    def around(cls, loader: BaseDataLoader.Config) -> Config:
        return cls.Config(loader=loader, max_num_documents=loader.max_num_documents)

    def __init__(self, config: Config, *, dp_rank: int, dp_world_size: int, **rest: Any) -> None:
        self._config, self._arguments = config.loader, rest
        #: This rank among those of its group that get different batches.
        self.data_parallel = (dp_rank, dp_world_size)
        self._loading_s: list[float] = []

    def stream(
        self,
        microbatches: int | Mapping[int, int] | None,
        together: int = 1,
        load: Load | None = None,
        phases: Mapping[int, BaseDataLoader.Config] | None = None,
        shards: int | None = None,
        mixtures: Mapping[int, str] | None = None,
    ) -> Stream:
        """A loader that runs out ends the run, as it does in plain torchtitan.

        With `load`, the loaders go on from a checkpoint. `phases` has later ones, by first batch.
        `mixtures` has the weights that the first one has had.
        """
        epochs = None if getattr(self._config, "repeat", False) else 1
        configs = {0: self._config, **(phases or {})}
        stream = Stream(
            {first: partial(self._open, config) for first, config in configs.items()},
            epochs=epochs,
            microbatches=microbatches,
            together=together,
            start=None if load is None else self._start_from(load),
            shards=shards,
        )
        if weights := weights_of(self._config):
            stream.mixtures = Mixtures(mixtures or {0: json.dumps(weights)}, self._open_mixture)
        return stream

    def taking_over(self, state: dict[str, Any], shard: StreamShard) -> dict[str, Any]:
        """The state of a loader with the recipe's weights that goes on from this one."""
        with closing(self._open(self._config, shard, takes_over=True)) as loader:
            loader.load_state_dict(state)
            return dict(loader.state_dict())

    def take_loading_times(self) -> list[float]:
        """The seconds that each microbatch has taken since the last call."""
        times = self._loading_s.copy()
        self._loading_s.clear()
        return times

    def close(self) -> None:
        """The run closes the loaders that it has opened."""

    def _start_from(self, load: Load) -> Callable[[StreamShard], tuple[int, Any]]:
        """A checkpoint has all loaders' states in one, which is read once for all groups."""
        rank, ranks = self.data_parallel

        @cache
        def states(first: StreamShard) -> dict[int, Any]:
            new = {}
            for index in range(rank, first.count, ranks):
                with closing(self._open(self._config, replace(first, index=index))) as loader:
                    new[index] = plain_state(loader.state_dict())
            load(merged := {key: it for state in new.values() for key, it in state.items()})
            return {index: {key: merged[key] for key in state} for index, state in new.items()}

        return lambda shard: (0, states(replace(shard, index=rank))[shard.index])

    def _open_mixture(self, weights: str, shard: StreamShard) -> "_TimedLoader":
        return self._open(with_weights(self._config, weights), shard, takes_over=True)

    def _open(
        self, config: BaseDataLoader.Config, shard: StreamShard, *, takes_over: bool = False
    ) -> "_TimedLoader":
        arguments = {"dp_rank": shard.index, "dp_world_size": shard.count, **self._arguments}
        if weights_of(config):
            loader = PlaceKeepingLoader(config, arguments, takes_over=takes_over)
        else:
            loader = config.build(**arguments)
        return _TimedLoader(loader, self._loading_s)


class _TimedLoader:
    def __init__(self, loader: BaseDataLoader, times_s: list[float]) -> None:
        self._loader, self._times_s = loader, times_s
        self.state_dict, self.load_state_dict = loader.state_dict, loader.load_state_dict
        self.close = loader.close

    def __iter__(self) -> Iterator[TrainingMicrobatch]:
        start = time.perf_counter()
        with suppress(DataloaderExhaustedError):  # For torchtitan, that too is the loader's end.
            for microbatch in self._loader:
                self._times_s.append(time.perf_counter() - start)
                yield microbatch
                start = time.perf_counter()
