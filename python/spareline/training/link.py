"""This process's connection to its host, and what the failure detector hears of the script."""

import gc
import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from typing import Literal

import torch

from spareline._native import Host, Task
from spareline.data import lending
from spareline.data.source import Source
from spareline.data.stream_source import StreamSource
from spareline.gradients import ports, witness
from spareline.host import signals
from spareline.host.connection import Connection
from spareline.process import collector
from spareline.source import job
from spareline.state.model import facts
from spareline.state.settings import Facts
from spareline.training.position import Position
from spareline.training.quiet_snapshots import QuietSnapshots
from spareline.training.signs_of_life import watching
from spareline.training.slow_work import SlowWork
from spareline.training.trainer import Trainer
from spareline.training.whereabouts import Whereabouts

#: Joins the run, given the number of parameters, the facts that all hosts share, and the last step.
Connect = Callable[[int, Facts, int | None], Connection]


class Link:
    #: `open` sets it.
    host: Host

    def __init__(self, trainer: Trainer, position: Position) -> None:
        self._trainer, self._position = trainer, position
        #: `None` before the host has joined, and after the loop.
        self.connection: Connection | None = None
        self.snapshots = QuietSnapshots(trainer.state, lambda: trainer.known.digest)
        #: Only for a script that iterates over the batches itself.
        self.whereabouts: Whereabouts | None = None
        self._slow_work: SlowWork | None = None
        self._phase: str | None = None
        self._phase_began = 0.0

    def connect(self, connect: Connect, shared: Facts) -> tuple[Connection, Task | None]:
        """A sharded model's host has joined already, and has got its first task."""
        model, group = self._trainer.setup.model, self._trainer.setup.group
        collector.collect_as_usual()
        if gc.isenabled():
            # The set-up has made so many objects that a full collection would soon stall a step.
            gc.collect()
        if group is not None:
            return group.connection, group.slot
        parameters = sum(parameter.numel() for parameter in model.parameters())
        return connect(parameters, facts(model) + shared, self._trainer.last_step), None

    def open(
        self, connection: Connection, source: Source, optimizer_state: list[tuple[str, list[str]]]
    ) -> None:
        """Begins to serve the host and its peers, on other threads."""
        trainer, host = self._trainer, connection.host
        ports.serve(connection, torch.device("cpu"))
        if trainer.state.device.type == "cuda":
            witness.serve(connection, trainer.state.device)
            ports.serve(connection, trainer.state.device)
        stream = source if isinstance(source, StreamSource) else None
        if stream is not None:
            lending.serve(connection, stream.latest, stream.is_to_come)
            stream.report_progress_to(self._extend_seek)
        host.report_settings(
            trainer.setup.rank,
            trainer.settings.own.encode(),
            None if stream is None else "a stream (an IterableDataset or a Stream)",
            trainer.gradients.bucketing.summed_bytes,
            optimizer_state,
            trainer.state.describe_inventory(
                None if trainer.sharding else trainer.update.tried_gradient
            ),
            source.samples,
            source.ends_with_epochs,
            None if stream is None else stream.limits_of_resize(),
        )
        host.after_each_snapshot(self.snapshots.end)
        host.serve_snapshots(self.snapshots.view)
        self.connection, self.host = connection, host
        self._slow_work = SlowWork(lambda: self._position.script_step, host.note_work)
        signals.watch_loop()
        job.note_warm()

    @contextmanager
    def reporting(self, phase: Literal["user_code", "load_batch"]) -> Iterator[None]:
        """Tells the failure detector what this host is doing, so that the right limit applies."""
        connection, outer = self.connection, self._phase
        if connection is None or outer is not None:
            yield
            return
        self._phase, self._phase_began = phase, time.monotonic()
        connection.host.set_script_phase(phase)
        try:
            yield
        finally:
            self._phase = None
            connection.host.set_script_phase(None)

    def _extend_seek(self) -> None:
        """Restarts the clock of `load_batch_s`, but so seldom that a late group still shows."""
        slot, now = self._trainer.slot, time.monotonic()
        if self._phase != "load_batch" or self.connection is None or slot is None:
            return
        if now - self._phase_began > slot.load_batch_s / 2:
            self._phase_began = now
            self.connection.host.set_script_phase("load_batch")

    @contextmanager
    def in_user_code(self, seconds: float = math.inf) -> Iterator[None]:
        """The other groups wait for `seconds`, and then for as long as there are signs of life."""
        if self.connection is None:
            yield
            return
        note, limit_s = self.connection.host.note_script_progress, self._user_code_s()
        seconds = limit_s if seconds == math.inf else seconds
        is_watched = self._phase is None and seconds < limit_s
        with self.reporting("user_code"):
            note(seconds)
            with watching(partial(note, 0.0), limit_s) if is_watched else nullcontext():
                yield

    @contextmanager
    def waited_for_only_at_work(self, then_s: float) -> Iterator[None]:
        """For a part of a block that has declared a time. The rest of it gets `then_s`."""
        if self.connection is None:
            yield
            return
        host, limit_s = self.connection.host, self._user_code_s()
        host.set_script_phase("user_code")  # This takes back what has been declared.
        try:
            with watching(partial(host.note_script_progress, 0.0), limit_s):
                yield
        finally:
            host.note_script_progress(min(then_s, limit_s))

    def stop_watching(self) -> None:
        self.snapshots.close()
        if self._slow_work is not None:
            self._slow_work.close()
            self._slow_work = None
        if self.whereabouts is not None:
            self.whereabouts.close()

    def close(self) -> None:
        if (group := self._trainer.setup.group) is not None:
            group.close()
        if self.connection is not None:
            self.connection.close()
            self.connection = None

    def _user_code_s(self) -> float:
        """How long the run waits for an evaluation. A host without a slot keeps nobody waiting."""
        return 0.0 if self._trainer.slot is None else self._trainer.slot.user_code_s
