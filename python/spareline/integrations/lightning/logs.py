"""Holds back `self.log` until a step commits, and lets a new main process continue the logs."""

import csv
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import torch
from lightning.pytorch.loggers import CSVLogger
from torch import Tensor

from spareline.errors import refusal

# Every step carries room for this many values with `sync_dist=True` for each micro-batch.
_SYNCED_MAX = 64
_MEAN, _SUM = ("mean", "avg", torch.mean), ("sum", torch.sum)


class _Call(NamedTuple):
    hook: str
    name: str
    value: Any
    options: dict[str, Any]
    #: Lightning finds the batch size in it.
    batch: Any

    @property
    def is_synced(self) -> bool:
        options = self.options
        is_asked = options["sync_dist"] and not options["rank_zero_only"]
        return is_asked and isinstance(self.value, Tensor) and options["reduce_fx"] in _MEAN + _SUM


class HeldLogs:
    """A pass that is thrown away must not count in a log or in an epoch's mean.

    The values with `sync_dist=True` travel with the gradient, and so are reduced over all groups.
    """

    def __init__(self, trainer: Any) -> None:
        self._results = trainer.fit_loop.epoch_loop._results
        self._connector = trainer._logger_connector
        self._log = self._results.log
        self._room = _SYNCED_MAX * trainer.accumulate_grad_batches
        self._device = trainer.strategy.root_device
        self._held: list[_Call] = []
        self._of_pass: list[_Call] = []
        #: The synced values of absent groups' micro-batches, with the position of each in the room.
        self._borrowed: list[tuple[int, Tensor]] = []
        #: How many batches have their first micro-batch in this pass.
        self._batches = 1
        self._is_holding = True
        self._ignores_epochs_end = False

    def log(self, hook: str, name: str, value: Any, **options: Any) -> None:
        call = _Call(hook, name, value, options, self._results.batch)
        if self._is_holding:
            self._held.append(call._replace(value=_detached(value)))
        elif hook == "on_train_epoch_end" and self._ignores_epochs_end:
            # An earlier epoch's value must not stand in for it.
            self._connector._callback_metrics.pop(name, None)
        else:
            self._pass_on(call)

    def discard(self) -> None:
        self._held, self._borrowed, self._batches = [], [], 1

    @contextmanager
    def borrowing(self, *, is_first: bool) -> Iterator[None]:
        """For an absent group's micro-batch, whose synced values count with the next own one's."""
        own, self._held = self._held, []
        yield
        values = (call.value for call in self._held if call.is_synced)
        self._borrowed += enumerate(values, sum(call.is_synced for call in own))
        self._held, self._batches = own, self._batches + is_first

    def has_logged(self, metric: str) -> bool:
        """Whether the latest pass has a value for it."""
        names = {call.name for call in self._of_pass}
        return any(metric.removesuffix(it) in names for it in ("", "_step", "_epoch"))

    def end_pass(self) -> dict[str, Tensor]:
        """Returns the `stats` for `Run.step`."""
        self._of_pass, self._held = self._held, []
        synced = [call.value.float().to(self._device) for call in self._of_pass if call.is_synced]
        if len(synced) > self._room:
            raise refusal(
                f"a batch logs more than {_SYNCED_MAX} values with sync_dist=True",
                "log some of them without it",
            )
        values = torch.zeros(self._room, device=self._device)
        if synced:
            values[: len(synced)] = torch.stack(synced)
        # A NaN would count as a fault, so it is left out, and the count shows that.
        finite = values.isfinite()
        logged = torch.stack([values.where(finite, 0), finite.float()])
        for position, value in self._borrowed:
            pair = torch.stack([value.float().nan_to_num(0, 0, 0), value.isfinite().float()])
            logged[:, position : position + 1] += pair.to(self._device)[:, None]
        return {"logged": logged, "batches": logged.new_full((), self._batches)}

    @contextmanager
    def releasing(self, stats: Any) -> Iterator[None]:
        """Logs what the pass and the commit have held back. The block logs without delay."""
        (sums, counts), batches = stats["logged"], stats["batches"]
        reduced = iter(sums.where(counts == batches, torch.nan))
        batch = self._results.batch
        for call in self._of_pass:
            if call.is_synced:
                total = next(reduced)
                call = call._replace(
                    value=total if call.options["reduce_fx"] in _SUM else total / batches,
                    options=call.options | {"sync_dist": False},
                )
            self._pass_on(call)
        for call in self._held:
            self._pass_on(call)
        self._results.batch, self._of_pass, self._held = batch, [], []
        with self.passing_on():
            yield

    @contextmanager
    def ignoring_epochs_end(self) -> Iterator[None]:
        """What `on_train_epoch_end` logs does not count, as its lists are not that epoch's."""
        self._ignores_epochs_end = True
        try:
            yield
        finally:
            self._ignores_epochs_end = False

    @contextmanager
    def passing_on(self) -> Iterator[None]:
        self._is_holding = False
        try:
            yield
        finally:
            self._is_holding = True

    def _pass_on(self, call: _Call) -> None:
        options = call.options
        if call.is_synced and call.hook in ("on_train_batch_end", "on_before_optimizer_step"):
            # These hooks log both before and after a commit, and Lightning wants the same options.
            options = options | {"sync_dist": False}
        self._results.batch, self._results.batch_size = call.batch, None
        self._log(call.hook, call.name, call.value, **options)


def reopen(trainer: Any) -> None:
    """Call it on becoming the main process. A CSVLogger would delete the rows that it finds."""
    for logger in trainer.loggers:
        if isinstance(logger, CSVLogger):
            path = Path(logger.log_dir) / "metrics.csv"
            kept = path.with_name("metrics.csv.kept")
            if path.exists() and not kept.exists():
                path.replace(kept)
            hparams, logger._experiment = getattr(logger._experiment, "hparams", {}), None
            vars(logger.experiment)["hparams"] = hparams
            if kept.exists():
                with kept.open(newline="") as file:
                    for row in csv.DictReader(file):
                        row.pop(None, None)  # Those of its values that the header lacks.
                        logger.experiment.metrics.append(row)
                logger.save()
                kept.unlink()


def _detached(value: Any) -> Any:
    return value.detach() if isinstance(value, Tensor) else value
