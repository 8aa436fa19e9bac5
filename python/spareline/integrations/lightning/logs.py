"""Holds back `self.log` until a step commits, and lets a new main process continue the logs."""

import csv
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import torch
from lightning.pytorch.loggers import CSVLogger
from lightning.pytorch.utilities.data import extract_batch_size
from lightning.pytorch.utilities.rank_zero import WarningCache
from torch import Tensor

from spareline.data.microbatches import Place
from spareline.integrations.lightning import synced
from spareline.world import known_groups

# A process looks for this many of its earlier names among the other groups' values.
_KNOWN_MAX = 256
_MEAN, _SUM = ("mean", "avg", torch.mean), ("sum", torch.sum)


class _Call(NamedTuple):
    hook: str
    name: str
    value: Any
    options: dict[str, Any]
    #: Lightning finds the batch size in it.
    batch: Any

    @property
    def key(self) -> str:
        return f"{self.hook}.{self.name}"

    @property
    def is_sum(self) -> bool:
        return self.options["reduce_fx"] in _SUM

    @property
    def weight(self) -> float | None:
        if self.is_sum or not self.options["on_epoch"]:
            return None
        if (given := self.options["batch_size"]) is not None:
            return float(given)
        return 1 if self.batch is None else extract_batch_size(self.batch)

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
        self._ranks: int = trainer.strategy._data_parallel_ranks()
        #: How many groups' batches the latest step had.
        self._groups: Tensor = torch.tensor(known_groups() or 1)
        self._warnings = WarningCache()
        self._table = synced.Table(trainer.accumulate_grad_batches, trainer.strategy.root_device)
        self._held: list[_Call] = []
        self._of_pass: list[_Call] = []
        #: The synced values of this pass, and the latest call for each such key in any pass.
        self._entries: dict[str, list[synced.Entry]] = {}
        self._known: dict[str, _Call] = {}
        self._nth = 0
        self._of_microbatch: set[str] = set()
        #: How many batches have their first micro-batch in this pass.
        self._batches = 1
        self._is_holding = True
        self._ignores_epochs_end = False

    def log(self, hook: str, name: str, value: Any, **options: Any) -> None:
        call = _Call(hook, name, value, options, self._results.batch)
        if self._is_holding:
            self._held.append(call._replace(value=_detached(value)))
            if call.is_synced:
                self._note_synced(call)
        elif hook == "on_train_epoch_end" and self._ignores_epochs_end:
            # An earlier epoch's value must not stand in for it.
            self._connector._callback_metrics.pop(name, None)
        else:
            self._pass_on_own(call)

    def discard(self) -> None:
        self._held, self._entries, self._batches = [], {}, 1

    @contextmanager
    def in_microbatch(self, place: Place) -> Iterator[None]:
        """Of an absent group's micro-batch, only the synced values count."""
        self._nth, own = place.nth, len(self._held)
        self._of_microbatch.clear()
        yield
        if not place.is_own:
            del self._held[own:]
            self._batches += place.nth == 0

    def has_logged(self, metric: str) -> bool:
        """Whether the latest pass has a value for it."""
        names = {call.name for call in self._of_pass}
        return any(metric.removesuffix(it) in names for it in ("", "_step", "_epoch"))

    def end_pass(self) -> dict[str, Tensor]:
        """Returns the `stats` for `Run.step`."""
        self._of_pass, self._held = self._held, []
        entries, self._entries, self._nth = self._entries, {}, 0
        logged = self._table.pack(entries)
        return {"logged": logged, "batches": logged.new_full((), self._batches)}

    @contextmanager
    def releasing(self, stats: Any) -> Iterator[None]:
        """Logs what the pass and the commit have held back. The block logs without delay."""
        batch, self._groups = self._results.batch, stats["batches"] / self._ranks
        names = {*self._known, *(it.key for it in self._of_pass if it.is_synced)}
        totals = self._table.unpack(stats["logged"], names) if names else {}
        # A group that joins in the middle of an epoch logs its start once more.
        of_others = [it for it in self._known.values() if it.hook != "on_train_epoch_start"]
        for call in [*self._of_pass, *of_others]:
            if not call.is_synced:
                self._pass_on(call)
            elif call.key in totals:
                self._pass_on_totals(call, totals.pop(call.key))
        for call in self._held:
            self._pass_on_own(call)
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

    def _note_synced(self, call: _Call) -> None:
        entry = synced.Entry(call.value.detach(), call.weight, self._nth)
        entries = self._entries.setdefault(call.key, [])
        if call.key in self._of_microbatch and not call.options["on_epoch"]:
            del entries[-1:]  # The step's value is the last one.
        entries.append(entry)
        self._of_microbatch.add(call.key)
        self._known.pop(call.key, None)
        self._known[call.key] = call._replace(value=entry.value, batch=None)
        if len(self._known) > _KNOWN_MAX:
            del self._known[next(iter(self._known))]

    def _pass_on_totals(self, call: _Call, totals: synced.Totals) -> None:
        """Lightning would weigh the step's value, which is a plain mean, into that of the epoch."""
        zero = torch.zeros_like(call.value.float())
        before = self._results[call.key].value if call.key in self._results else zero
        value = totals.of_step if call.is_sum else totals.of_step / totals.values
        options = call.options | {"sync_dist": False, "batch_size": totals.weight}
        self._pass_on(call._replace(value=zero + value, options=options))
        if options["on_epoch"]:
            self._results[call.key].value = before.to(zero.device) + totals.weighted

    def _pass_on_own(self, call: _Call) -> None:
        """The gradient has left, so this group's value stands for each group's."""
        if call.is_synced and call.is_sum and self._groups > 1:
            self._warnings.warn(
                f"`{call.name}` is an estimate, this group's sum times the number of groups, since "
                f"{call.hook} runs after the exchange: for the exact sum, log it in training_step"
            )
            call = call._replace(value=call.value * self._groups.to(call.value))
        self._pass_on(call)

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
