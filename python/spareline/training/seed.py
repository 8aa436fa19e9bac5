"""The run's step 0: the state that the script has built or loaded, or another run's checkpoint."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from torch.optim import Optimizer

from spareline._native import Origin, Task
from spareline.data.batch import BatchId
from spareline.data.loader import BatchLoader
from spareline.data.resume_points import Continuation
from spareline.data.source import Source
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

    def begin_after(self, updates: int, own: BatchId, last_step: int | None) -> None:
        """Puts the data where it would be had this run made these updates. `own` is any batch."""
        if last_step is not None and last_step <= updates:
            raise refusal(
                f"the script ends after {last_step} steps, but its model has already had {updates}",
                "count those steps or epochs too, or pass start_step=0 to count from 1",
                halts_run=True,
            )
        source = self.source
        if isinstance(source, BatchLoader) and source.facts["shuffle"] == "True":
            taken = updates * own.groups * own.ranks * int(source.facts["batch_size"])
            if taken % int(source.facts["len(dataset)"]):
                raise refusal(
                    f"start_step is {updates}, which is inside an epoch, but Spareline shuffles in "
                    "another order than the loader did, so it would repeat some of that epoch's "
                    "samples and leave others out",
                    "pass a loader with shuffle=False over a dataset in the earlier order, such as "
                    "Subset(dataset, order), or a batch function",
                    halts_run=True,
                )
        after = Continuation([updates] * own.groups, own.run_seed, own.has_distinct_seeds)
        self._state.resume_points.continuation = after
        self._state.follow(self._state.settings)  # This makes the place a part of the state.

    def close(self) -> None:
        self._initial.close()
