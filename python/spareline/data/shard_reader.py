"""Reads one shard of a stream in order, through all of its epochs."""

import logging
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from typing import Any, Self

from spareline._native import BadInputError
from spareline.data.batch import derive_seed, seed_everything
from spareline.data.dead_workers import WorkerWatch
from spareline.data.draws import Draws
from spareline.data.fingerprint import checksum
from spareline.data.hugging_face import unshared_positions
from spareline.data.private import PrivateBatches
from spareline.data.resume_points import ResumePoint, load_state, save_state
from spareline.data.source import EndOfStream
from spareline.data.stream import OpenLoader, Stream, StreamShard, stateful_part
from spareline.data.workers import workers_die_with_parent
from spareline.errors import refusal

_END = object()
_CHECKED_BATCHES_MIN = 4

_log = logging.getLogger(__name__)


class ShardReader:
    def __init__(
        self,
        stream: Stream,
        shard: StreamShard,
        start: ResumePoint | None = None,
        *,
        counts_draws: bool = False,
        keeps_places: bool = False,
        origin: ResumePoint | None = None,
    ) -> None:
        """Begins at `start`: by its state if it has one, or else by reading up to it.

        An `origin` takes the place of its epoch's beginning, and of all that came before.
        A probe has no option, because the logs of existing runs have facts about its batches.
        """
        self._stream, self._origin = stream, origin
        self._counts_draws = counts_draws if start is None else start.draws is not None
        self._keeps_places = keeps_places if start is None else start.keeps_places
        first = start or origin
        self.shard = shard if first is None else replace(shard, epoch=first.epoch)
        #: The number of the batch that `read` gives next.
        self.batch = 0 if first is None else first.batch
        #: The microbatches at the end of the stream that were too few for a batch.
        self.left_over = 0
        self._loader: OpenLoader | None = None
        self._iterator: Iterator[Any] = iter(())
        self._offset = 0
        self._since: int | None = None
        self._phase = stream.phases.at(self.batch)
        self._workers, self._draws = WorkerWatch(), self._new_draws()
        #: The epoch in which the latest batch began.
        self._batch_epoch = self.shard.epoch
        self._private = PrivateBatches(owns_shared_memory=True)
        if start is None or start.since is None:
            self._open(start)
            return
        self.shard = replace(shard, epoch=start.since)
        self._open(None)
        while self._loader is not None and (self.shard.epoch, self._offset) < (
            start.epoch,
            start.offset,
        ):
            if self._read_any() is _END:
                self._next_epoch()

    @classmethod
    def going_on(cls, stream: Stream, shard: StreamShard, start: ResumePoint | None) -> Self:
        """A reader of a fixed shard, from where another has stopped."""
        # A loaded state may be at the end of its epoch, which only an origin can be.
        origin = start if start is not None and start.offset == 0 else None
        return cls(stream, shard, start, counts_draws=True, keeps_places=True, origin=origin)

    @property
    def has_all_shards(self) -> bool:
        return self._loader is not None and self._loader.has_all_shards

    @property
    def checked_batches(self) -> int:
        """How many batches a seek must reproduce. They include one from each worker."""
        workers: int = getattr(self._loader and self._loader.batches, "num_workers", 0)
        return max(_CHECKED_BATCHES_MIN, workers)

    def read(self) -> Any:
        """The batch outlasts the next read, even if the loader refills one buffer.

        It may be shared with the loader's workers, so the loop's body needs a copy.
        """
        count = None if (schedule := self._stream.schedule) is None else schedule.at(self.batch)
        microbatches: list[Any] = []
        if self.batch in self._stream.later_phases:
            self._begin_phase()
        try:
            while len(microbatches) < (count or 1):
                microbatches.append(self._private.take(self._read_own))
                if len(microbatches) == 1:
                    self._batch_epoch = self.shard.epoch
        except EndOfStream:
            if self.batch == 0 and self._origin is None:
                raise refusal(
                    f"shard {self.shard.index} of {self.shard.count} has only {len(microbatches)} "
                    f"batches, and a step takes {count}",
                    "give every data-parallel rank of every group the data for at least one step",
                ) from None
            self.left_over += len(microbatches)
            raise
        self.batch += 1
        return microbatches if count else microbatches[0]

    def position(self, *, with_state: bool) -> ResumePoint:
        """The present position. It has not been checked against any batch yet."""
        state = b""
        if with_state and self._loader is not None and self._loader.stateful is not None:
            try:
                state = save_state(self._loader.stateful.state_dict())
            except BadInputError as error:
                _log.warning("the loader's state cannot be used for seeking: %s", error)
        shard = self.shard
        return ResumePoint(
            self.batch,
            shard.epoch,
            self._offset,
            shard.count,
            "",
            self.batch,
            state,
            self._since,
            self._draws.counts,
            self._keeps_places,
        )

    def extend(self, point: ResumePoint, batch: object) -> ResumePoint:
        """Adds the batch that `read` has just given to those that `point` is checked by.

        Only the first of them shows whether the point was at an epoch's end. It then becomes the
        start of the next, because some loaders resume such a state with that epoch, and some end.
        """
        if point.checked_until == point.batch and self._batch_epoch != point.epoch:
            point = replace(point, epoch=self._batch_epoch, offset=0, state=b"")
            point = replace(point, since=self._since, draws=self._new_draws().counts)
        return replace(point, checksum=checksum(batch, point.checksum), checked_until=self.batch)

    def matches(self, point: ResumePoint) -> bool:
        """Reads the batches after `point`, where this reader is, and compares them with it."""
        found = ""
        try:
            while self.batch < point.checked_until:
                found = checksum(self.read(), found)
        except EndOfStream:
            return False
        return found == point.checksum

    @property
    def loader(self) -> Any:
        assert self._loader is not None
        return self._loader.batches

    def state(self) -> Any:
        """The loader's own `state_dict`, from which it would give the batch that comes next."""
        return stateful_part(self.loader).state_dict()

    def last_position(self) -> ResumePoint:
        """The present one, for another reader to go on from. This one has then read too far."""
        point = self.position(with_state=True)
        for _ in range(self.checked_batches):
            point = self.extend(point, self.read())
        for start in point, replace(point, state=b""):
            with closing(self.going_on(self._stream, self.shard, start)) as reader:
                if reader.matches(point):
                    return start
        raise refusal(
            f"shard {self.shard.index} of the stream gives other batches after its loader has "
            "loaded its own state, so no other rank can go on with it",
            "make the loader's state_dict complete, and keep the data as it is",
            halts_run=True,
        )

    def close(self) -> None:
        loader, self._loader, self._iterator = self._loader, None, iter(())
        if loader is not None and hasattr(loader.batches, "close"):
            loader.batches.close()

    @property
    def _first_state(self) -> bytes:
        """What the loader must load to be at the beginning of the present epoch."""
        origin = self._origin
        return origin.state if origin is not None and origin.epoch == self.shard.epoch else b""

    def _begin_phase(self) -> None:
        """The next loader takes over as it would at a resume point, and so gives the same."""
        phase = self._stream.phases.at(self.batch)
        if phase != self._phase and self._loader is not None:
            point = replace(self.position(with_state=False), state=save_state(self.state()))
            self.close()
            self._phase = phase
            self._open(point)
            if self._loader is not None and self._loader.stateful is None:
                raise TypeError("the loader has no state_dict from which it resumes exactly")

    def _new_draws(self) -> Draws:
        return Draws(self.shard, are_counted=self._counts_draws and self.shard.has_distinct_seeds)

    def _read_own(self) -> Any:
        while True:
            if self._loader is None:
                raise EndOfStream
            offset, batch = self._offset, self._read_any()
            if batch is _END:
                self._next_epoch()
            elif not self.has_all_shards or offset % self.shard.count == self.shard.index:
                return batch

    def _read_any(self) -> Any:
        with (
            self._draws.reading(self._offset),
            workers_die_with_parent(),
            unshared_positions(),
            self._workers.loading(),
        ):
            batch = next(self._iterator, _END)
        self._offset += batch is not _END
        self._stream.note_progress()
        return batch

    def _next_epoch(self) -> None:
        shard, epochs, used = self.shard, self._stream.epochs, self._loader
        if self._offset == 0 and self._since is not None:
            return self._open(None)  # The dataset can be read only once.
        is_empty = self._offset <= (shard.index if self.has_all_shards else 0)
        if is_empty and not self._first_state:
            raise refusal(
                f"shard {shard.index} of {shard.count} has no batch in epoch {shard.epoch}",
                "give every data-parallel rank of every group at least one batch, and build a new "
                "iterator for each epoch",
            )
        self.close()
        if epochs is None or shard.epoch + 1 < epochs:
            self._stream.check_next_epoch()
            self.shard = replace(shard, epoch=shard.epoch + 1)
            self._open(None, used and self._stream.lasting(used))

    def _open(self, start: ResumePoint | None, lasting: object = None) -> None:
        """`lasting` is the dataset of the epoch before."""
        shard = self.shard
        seed_everything(derive_seed(shard.run_seed, shard.epoch, "open", "stream"))
        self._workers, self._draws = WorkerWatch(), self._new_draws()
        if lasting is None or self._since is None:
            self._since = None if lasting is None else shard.epoch - 1
        with workers_die_with_parent(), unshared_positions():
            self._loader = self._stream.open(
                shard, lasting, keeps_places=self._keeps_places, phase=self._phase
            )
            self._offset = 0
            if start is not None and start.state and self._loader.stateful is not None:
                self._loader.stateful.load_state_dict(load_state(start.state))
                self._offset = start.offset
            elif state := self._first_state:
                stateful_part(self._loader.batches).load_state_dict(load_state(state))
            self._iterator = iter(self._loader.batches)
        if start is not None and (start.draws is None or self._offset):
            self._draws.counts = start.draws
        while start is not None and self._offset < start.offset:
            if self._read_any() is _END:
                break
