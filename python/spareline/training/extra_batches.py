"""Finds a batch for a pass that stands for a committed step, and whose gradient is thrown away.

A host that has not computed the step does not know which batches went into it, and guesses one.
That may be a bad batch, which the run cannot skip, since the pass is in no log. So the host counts
its failed guesses in a file that outlasts its process, and makes another one each time.
"""

import logging
from contextlib import suppress
from dataclasses import replace
from typing import Any

from spareline._native import SparelineError, Task
from spareline.data.batch import BatchId
from spareline.data.loader import BatchFunction
from spareline.data.private import copy_of
from spareline.data.timeout import LoaderTimeout, time_limit
from spareline.host.connection import host_folder
from spareline.training.feed import Feed
from spareline.training.link import Link
from spareline.training.position import Pass, Position
from spareline.training.trainer import Trainer

#: How many batches each guess goes back, since bad ones may come in a row. `None` is the warm-up's.
_GUESSES = 0, 1, 4, None, 16, 64
_FAILURES = "failed-extra-passes"

_log = logging.getLogger(__name__)


class ExtraBatches:
    def __init__(self, trainer: Trainer, position: Position, link: Link, feed: Feed) -> None:
        self._trainer, self._position, self._link, self._feed = trainer, position, link, feed
        #: For the latest two steps in the log, a batch on which this host's pass has succeeded.
        self._sound: dict[int, BatchId] = {}
        #: For the same steps, a stream's own copy of that batch, since a seek could take minutes.
        self._read: dict[int, Any] = {}
        #: For a pass on a guessed batch: its step in the log, and how many have failed before it.
        self._guess: tuple[int, int] | None = None

    def note_sound(self, log_step: int, batch_id: BatchId) -> None:
        before = self._sound.get(log_step - 1)
        self._sound = {log_step: batch_id} | ({log_step - 1: before} if before else {})
        self._read = {step: it for step, it in self._read.items() if step in self._sound}
        if (stream := self._feed.stream) is not None:
            with suppress(LookupError):  # It was borrowed for a check.
                placed = stream.place(batch_id)
                self._read[log_step] = stream.latest(placed.group, placed.batch)

    def end_pass(self) -> None:
        """The body has called `run.step`."""
        guess, self._guess = self._guess, None
        if guess is not None and guess[0] == self._position.log_step:
            _write_failures(*guess)

    def pass_for(self, step: int, log_step: int, task: Task | None = None) -> Pass:
        """All ranks call it together. It may raise `GroupBroken`."""
        feed, loaded = self._feed, None
        if isinstance(feed.source, BatchFunction) and (found := self._choose(step, log_step, task)):
            with self._position.in_step(step, log_step):
                loaded = self._load(feed.source.place(found))
        this = loaded or feed.warmup_pass()
        if feed.stream is not None:
            for near in log_step, log_step + 1:
                if all(self._gather(near in self._read)):
                    this = this._replace(batch=copy_of(self._read[near]))
                    break
            number = step - 1 - self._trainer.state.resume_points.first_batch(0)
            if count := feed.stream.count_microbatches(replace(this.batch_id, batch=number)):
                batch = [copy_of(this.batch[it % len(this.batch)]) for it in range(count)]
                this = this._replace(batch=batch)
        return this._replace(step=step, log_step=log_step)

    def _choose(self, step: int, log_step: int, task: Task | None) -> BatchId | None:
        trainer, own = self._trainer, self._sound.get(log_step)
        assert trainer.slot is not None
        known = self._gather(own and [own.group, own.batch, own.resized_groups])
        for of, number, groups in filter(None, known):
            return replace(trainer.batch_id(of, number), resized_groups=groups)
        failures = max(self._gather(_read_failures(log_step)))
        self._guess = log_step, failures
        _write_failures(log_step, failures + 1)
        if (back := _GUESSES[failures % len(_GUESSES)]) is None:
            return None
        # Groups guess differently, so that one bad batch does not end them all.
        if isinstance(task, Task.Compute):
            following = self._feed.batch_of(task)
        else:  # This group may have missed the step because of its own batch.
            other = ((self._position.assigned_group or 0) + 1) % trainer.slot.groups
            following = trainer.batch_id(other, step - trainer.earlier_updates)
        return replace(following, batch=max(following.batch - 1 - back, 0))

    def _load(self, batch_id: BatchId) -> Pass | None:
        """`None` on all ranks if one cannot load it, since they need as many micro-batches."""
        trainer, source, gather = self._trainer, self._feed.source, self._gather
        assert trainer.slot is not None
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


def _read_failures(log_step: int) -> int:
    with suppress(OSError, ValueError):
        step, count = map(int, (host_folder() / _FAILURES).read_text().split())
        return count if step == log_step else 0
    return 0


def _write_failures(log_step: int, count: int) -> None:
    with suppress(OSError):  # The disk may be full.
        (host_folder() / _FAILURES).write_text(f"{log_step} {count}")
