"""torchtitan's schedulers as an entry of the run's state."""

from collections.abc import Mapping
from typing import Any


class Schedule:
    """The container saves only its step, and takes its base rates from this process's recipe.

    A replay may need those of an earlier recipe, which the `param_groups` have as `initial_lr`.
    """

    def __init__(self, container: Any) -> None:
        self._container = container
        self._base_rates = self._read_base_rates()
        #: The rates of the latest update, as torchtitan logs them.
        self.metrics: dict[str, float] = {}

    @property
    def last_epoch(self) -> int:
        return int(next(iter(self._container)).last_epoch)

    def step(self) -> None:
        if (base_rates := self._read_base_rates()) != self._base_rates:
            self._base_rates = base_rates
            for scheduler, rates in zip(self._container, base_rates, strict=True):
                scheduler.base_lrs = list(rates)
            self.load_state_dict(self.state_dict())  # This computes the rates that it logs.
        self.metrics = self._container.get_metrics()
        self._container.step()

    def state_dict(self) -> Any:
        return self._container.state_dict()

    def load_state_dict(self, saved: Mapping[str, Any]) -> None:
        self._container.load_state_dict(saved)

    def _read_base_rates(self) -> list[list[float]]:
        optimizers = (scheduler.optimizer for scheduler in self._container)
        return [[group["initial_lr"] for group in each.param_groups] for each in optimizers]
