"""The run's step 0: the state that the script has built or loaded, or another run's checkpoint."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

from torch.optim import Optimizer

from spareline._native import Origin, Task
from spareline.data.batch import BatchId
from spareline.data.loader import BatchFunction, BatchLoader
from spareline.data.resume_points import Continuation
from spareline.data.source import Source
from spareline.data.stream_source import StreamSource
from spareline.errors import refusal
from spareline.state.copies import Reach
from spareline.state.inheritance import Heir
from spareline.state.initial import InitialState
from spareline.state.settings import SettingsHistory
from spareline.state.state import State
from spareline.training.from_store import start_from

if TYPE_CHECKING:
    from spareline.parallel.sharding import Sharding


class Seed:
    def __init__(
        self,
        state: State,
        folder: Path,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[str],
        sharding: "Sharding | None",
    ) -> None:
        self._state, self.folder, self._sharding = state, folder, sharding
        self._optimizers, self._schedulers = optimizers, schedulers
        self._initial = InitialState(state, folder)
        #: What the warm-up has shown each optimizer to keep for each parameter.
        self.optimizer_keys: list[list[list[str]]] = []
        self.source: Source | None = None
        self.reach: Callable[[], Reach] = Reach

    def restore(self) -> None:
        """Returns to the state that the script has built."""
        self._initial.install()

    def retake(self) -> None:
        """The state has gained tensors since."""
        self._initial.close()
        self._initial = InitialState(self._state, self.folder)

    def install(self, slot: Task.Prepare | None, history: SettingsHistory) -> None:
        """With the batch size and the settings that the run began with."""
        self.restore()
        if size := slot and slot.first_batch_size:
            self._state.take_first_batch_size(size)
        if history.versions != [self._state.settings]:
            self._state.follow(history.versions[0])
        if len(history.versions) > 1:
            self._state.extras.reset(self._state.settings.initial)

    def inherit(
        self, origin: Origin, slot: Task.Prepare, first_batch: BatchId, last_step: int | None
    ) -> list[int]:
        """Returns how many batches that run has missed, by group."""
        topology = None if self._sharding is None else self._sharding.topology
        heir = Heir(
            slot.rank,
            slot.ranks,
            self._optimizers,
            self.optimizer_keys,
            self._schedulers,
            () if topology is None else topology.elsewhere,
            () if topology is None else topology.saved_elsewhere,
            last_step,
        )
        return start_from(origin, self._state, heir, self.source, first_batch, self.reach)

    def begin_after(
        self, updates: int, batch: int | None, own: BatchId, last_step: int | None
    ) -> None:
        """Puts the data where the script's own checkpoint has it. `own` is any batch."""
        source, batch = self.source, updates if batch is None else batch
        if not (updates or batch or (isinstance(source, StreamSource) and source.has_start)):
            return
        if last_step is not None and last_step <= updates:
            raise refusal(
                f"the script ends after {last_step} steps, but its model has already had {updates}",
                "count those steps or epochs too, or pass start_step=0 to count from 1",
                halts_run=True,
            )
        if isinstance(source, BatchLoader):
            _check_start_in_dataset(source, updates, batch, own)
        elif isinstance(source, BatchFunction):
            with source.in_step(updates + 1):
                _check_start_in_function(source, replace(own, batch=batch))
        after = Continuation([batch] * own.groups, own.run_seed, own.has_distinct_seeds)
        self._state.resume_points.continuation = after
        if isinstance(source, StreamSource):
            source.take_start(own)
        self._state.follow(self._state.settings)  # This makes the place a part of the state.

    def close(self) -> None:
        self._initial.close()


def _check_start_in_dataset(source: BatchLoader, updates: int, batch: int, own: BatchId) -> None:
    taken = batch * own.groups * own.ranks * int(source.facts["batch_size"])
    if source.facts["shuffle"] == "True" and taken % int(source.facts["len(dataset)"]):
        raise refusal(
            f"the run would begin with batch {batch}, which is inside an epoch, but Spareline "
            "shuffles in another order than the loader did, so it would repeat some of that "
            "epoch's samples and leave others out",
            "pass a loader with shuffle=False over a dataset in the earlier order, such as "
            "Subset(dataset, order), or a batch function",
            halts_run=True,
        )
    if source.has_epochs and batch != updates:
        raise refusal(
            f"start_batch is {batch} and start_step is {updates}, so the epochs would end in the "
            "wrong steps",
            "ask for steps in place of epochs",
            halts_run=True,
        )


def _check_start_in_function(source: BatchFunction, first: BatchId) -> None:
    if source.is_used_up_at(first):
        raise refusal(
            f"the run would begin with batch {first.batch}, which is beyond the end of the data",
            "give it the data that the checkpoint was trained on, or pass another start_batch",
            halts_run=True,
        )
