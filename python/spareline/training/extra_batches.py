"""Finds a batch for a pass that stands for a committed step, and whose gradient is thrown away."""

import logging
from dataclasses import replace
from typing import Any

from spareline._native import SparelineError
from spareline.data.batch import BatchId
from spareline.data.loader import BatchFunction
from spareline.data.private import copy_of
from spareline.data.timeout import LoaderTimeout, time_limit
from spareline.training.feed import Feed
from spareline.training.link import Link
from spareline.training.position import Pass, Position
from spareline.training.trainer import Trainer

_log = logging.getLogger(__name__)


class ExtraBatches:
    def __init__(self, trainer: Trainer, position: Position, link: Link, feed: Feed) -> None:
        self._trainer, self._position, self._link, self._feed = trainer, position, link, feed
        #: For the latest two steps in the log, a batch on which this host's pass has succeeded.
        self._sound: dict[int, BatchId] = {}

    def note_sound(self, log_step: int, batch_id: BatchId) -> None:
        before = self._sound.get(log_step - 1)
        self._sound = {log_step: batch_id} | ({log_step - 1: before} if before else {})

    def pass_for(self, step: int, log_step: int) -> Pass:
        """All ranks call it together. It may raise `GroupBroken`."""
        feed = self._feed
        with self._position.in_step(step, log_step):
            loaded = self._load(step, log_step) if isinstance(feed.source, BatchFunction) else None
        this = loaded or feed.warmup_pass()
        if feed.stream is not None:
            # A seek could take minutes, and only the number of its micro-batches has a schedule.
            number = step - 1 - self._trainer.state.resume_points.first_batch(0)
            if count := feed.stream.count_microbatches(replace(this.batch_id, batch=number)):
                batch = [copy_of(this.batch[it % len(this.batch)]) for it in range(count)]
                this = this._replace(batch=batch)
        return this._replace(step=step, log_step=log_step)

    def _load(self, step: int, log_step: int) -> Pass | None:
        """`None` on all ranks if one cannot load it, since they need as many micro-batches."""
        trainer, source, gather = self._trainer, self._feed.source, self._gather
        assert trainer.slot is not None
        own = self._sound.get(log_step)
        known = filter(None, gather(own and [own.group, own.batch, own.resized_groups]))
        of, number, groups = next(known, (0, max(step - 1 - trainer.earlier_updates, 0), None))
        batch_id = source.place(replace(trainer.batch_id(of, number), resized_groups=groups))
        this = None
        try:
            with self._link.reporting("load_batch"), time_limit(trainer.slot.load_batch_s):
                this = Pass(source(batch_id), batch_id)
        except SparelineError:
            raise
        except (LoaderTimeout, Exception) as error:
            _log.warning("an extra pass gets the warm-up's batch, since loading raised %r", error)
        return this if all(gather(this is not None)) else None

    def _gather(self, ours: Any) -> list[Any]:
        group = self._trainer.setup.group
        return [ours] if group is None else group.gather(ours)
