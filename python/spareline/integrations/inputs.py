"""Refuses a hook that changes the training data, or a setting of the trainer that is read once.

A batch may depend only on its place in the data: workers are forked once, batches are loaded ahead,
and a host that joins has missed the hooks. Loading may keep caches and counts, so the values are
compared only across code that loads no training batch.
"""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial

from spareline import Run
from spareline.checks.data_values import DataSearch, Read, changed_name, differences, read_all
from spareline.errors import refusal
from spareline.heuristics import Check
from spareline.integrations.batches import TrainingData


class Inputs:
    def __init__(self, run: Run, data: TrainingData, settings: Mapping[str, Read]) -> None:
        """`settings` reads each setting of the trainer that must not change."""
        self._run, self._settings = run, dict(settings)
        for loader in data, data.given:
            for name in "dataset", "collate_fn", "sampler", "batch_size":
                key = f"{type(loader).__name__}.{name}"
                self._settings[key] = partial(getattr, loader, name)
        roots = {"dataset": data.dataset, "collate_fn": data.collate_fn}
        self._places = DataSearch(roots).places | self._settings
        self._seen = read_all(self._places)
        self._expected = dict(self._seen)
        self._is_loading = True
        data.loading = self.loading

    @contextmanager
    def unchanged(self) -> Iterator[None]:
        """For a block of the script's hooks."""
        with self.loading(False):
            yield
        self._compare(self._seen)

    @contextmanager
    def loading(self, is_loading: bool = True) -> Iterator[None]:
        """For a block whose changes are accepted. An evaluation may load from the same objects."""
        outer = self._switch(is_loading)
        try:
            yield
        finally:
            self._switch(outer)

    def check(self) -> None:
        self._compare(read_all(self._places))

    def _switch(self, is_loading: bool) -> bool:
        before, self._seen = self._seen, read_all(self._places)
        was_loading, self._is_loading = self._is_loading, is_loading
        if was_loading:
            self._expected |= differences(before, self._seen)
        return was_loading

    def _compare(self, values: dict[str, object]) -> None:
        with self._run.adapter.halting():
            for name, now in differences(self._expected, values).items():
                if name in self._settings:
                    raise refusal(
                        f"a hook changed `{name}`, which Spareline reads only once",
                        "set it before training, or stop the run and start it with another value",
                    )
                if changed := changed_name(name, self._expected.get(name), now):
                    Check.HIDDEN_STATE.refuse(
                        f"a hook changed `{changed}` of the training data, which the loader's "
                        "workers, batches that are loaded ahead and a new host would miss",
                        "let a sample depend only on its index and the global generators, which "
                        "differ from epoch to epoch, and adapt the batch to the epoch in the "
                        "training step; if no sample depends on the value, call "
                        f'spareline.host_local("{changed.rpartition(".")[2]}")',
                    )
