"""Loads the batch of each pass from the script's source, and tells a stream where the run is."""

import logging
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import replace
from functools import partial
from typing import Any

from torch import Tensor, nn
from torch.utils.data import DataLoader, IterableDataset

from spareline import world
from spareline._native import Done, SparelineError, Task
from spareline.checks.data_values import DataSearch, DataWatch
from spareline.data import lending, outage, resume_points, returning
from spareline.data.batch import BatchId
from spareline.data.deals import Deal
from spareline.data.loader import (
    COUNTS_EPOCHS,
    BatchFunction,
    BatchLoader,
    Load,
    open_source,
    without_batch_sampler,
)
from spareline.data.microbatches import OR_CONSTANT, DealtMicrobatches, Piece
from spareline.data.private import copy_of
from spareline.data.rebuilding import deep_copy
from spareline.data.source import EndOfStream, Source
from spareline.data.stream import Stream
from spareline.data.stream_source import StreamSource
from spareline.data.timeout import LoaderTimeout, time_limit
from spareline.errors import refusal
from spareline.process import launcher
from spareline.source import job
from spareline.training import from_store
from spareline.training.crashes import report_bad_batch
from spareline.training.link import Link
from spareline.training.position import Pass, Position
from spareline.training.trainer import Trainer

Data = DataLoader[Any] | IterableDataset[Any] | Stream | Load | Mapping[int, Load]

# The log has facts about this batch, so its seeds must stay as they are for the runs that exist.
_WARMUP_BATCH = BatchId(0, 0, 0, groups=1, ranks=1, run_seed=0, has_distinct_seeds=False)
#: Bad batches may come in a row, so each control is twice as far ahead as the one before.
_CONTROL_DISTANCES = 9

_log = logging.getLogger(__name__)


def _updated_objects(trainer: Trainer) -> list[object]:
    models = trainer.setup.model, *trainer.state.masters.derived
    # Megatron's wrapper has a list as its `buffers`.
    parts = ((*it.modules(), *it.parameters(), *nn.Module.buffers(it)) for it in models)
    return [*trainer.state.extras.objects(), *(it for each in parts for it in each)]


class Feed:
    #: `open` sets it, when the loop begins.
    source: Source

    def __init__(self, trainer: Trainer, position: Position, link: Link) -> None:
        self._trainer, self._position, self._link = trainer, position, link
        self.later_loads = job.LaterLoads()
        self.warmup_id = _WARMUP_BATCH
        #: The warm-up's batch, unless it cannot be copied. Its source may be away later.
        self._warmup_copy: Any = None
        self._is_open = self._has_announced = False
        #: The same as `source`, if that is a stream.
        self.stream: StreamSource | None = None
        #: How the latest load has failed. A rank then runs its pass only for the other ranks' sake.
        self.failure: Done | None = None
        #: The step of the latest pass, if a stream had no batch for it. Its vote ends the run.
        self.ended_in: int | None = None
        #: What that pass's part of the sum goes by. A made-up batch does not go by its own group.
        self._part = 0
        #: Whether the latest pass is a control.
        self._is_control = False
        #: The parts whose latest passes have not reached `run.step`, if the model is not sharded.
        self._unfinished: set[int] = set()
        #: What the launcher has last been told of a further pass in a step.
        self._standing_in: tuple[int, int] | None = None
        #: A batch that loaded too late for its step, or how loading it has failed, with its phase.
        self._late: tuple[tuple[BatchId, int], Any, Done | None] | None = None
        #: Whether absent groups' micro-batches are shared out, and whether the script has any.
        self._is_balanced = self._has_microbatches = False
        #: What the latest pass was given. The micro-batches are held only until it ends.
        self._pieces: list[Piece] = []
        self._dealt: DealtMicrobatches | None = None
        #: What that pass adds to `Commit.samples`. Rank 0 counts for its group.
        self.samples = 0
        #: The step of that pass, and the batches that this host has loaded to train on in it.
        self._trained: tuple[int, list[BatchId]] = 0, []
        #: The latest step for which this host loaded its own group's batch, and that batch.
        self._own: tuple[int, BatchId] | None = None
        #: By group, the batch that a stream can give without a seek.
        self._next_in_streams: dict[int, BatchId] = {}

    def open(self, data: Data, steps: int | None, epochs: int | None) -> None:
        """Also finds the run's last step. A stream finds the end of its epochs by reading."""
        trainer, data = self._trainer, without_batch_sampler(data)
        source = open_source(data, trainer.state.resume_points, epochs, _updated_objects(trainer))
        self.source, trainer.seed.source, self._is_open = source, source, True
        if isinstance(source, StreamSource):
            self.stream = source
            source.reads_ahead = source.is_finite and not _reads_state(data, trainer)
            summed_bytes = trainer.gradients.bucketing.summed_bytes
            trainer.floats.of_stream = resume_points.floats_for(summed_bytes)
        elif isinstance(source, BatchFunction):
            source.in_step, source.current_step = self._position.in_step, self._current_step
        elif isinstance(source, BatchLoader) and isinstance(data, DataLoader):
            source.has_changed = DataWatch(data).has_changed
        source.private.buffers = trainer.setup.model.buffers
        if trainer.sharding is not None:
            trainer.sharding.assign_data(world.sampler_of_group(data))
            rank, ranks = trainer.sharding.data
            self.warmup_id = replace(_WARMUP_BATCH, rank=rank, ranks=ranks)
        ranks = self.warmup_id.ranks
        if (groups := world.known_groups()) is not None:
            world.check_told_size(groups, ranks)
        world.check_sampler(data, ranks, steps, epochs)
        if epochs is not None and self.stream is None:
            per_epoch = source.steps_in_epoch(world.data_parallel_size((0, ranks)))
            assert per_epoch is not None
            steps = min(epochs * per_epoch, steps or epochs * per_epoch)
        trainer.last_step = steps
        are_steps_epochs = steps is not None and (
            epochs is not None or hasattr(data, COUNTS_EPOCHS)
        )
        ends_with_stream = self.stream is not None and self.stream.is_finite
        source.ends_with_epochs = are_steps_epochs or ends_with_stream
        trainer.schedulers.may_overrun = ends_with_stream

    def take_slot(self, slot: Task.Prepare) -> None:
        """Refuses a script whose batches do not suit the run."""
        world.check_told_size(slot.groups, self.warmup_id.ranks)
        if self.stream is not None:
            self.stream.check_size(slot.groups * self.warmup_id.ranks)
        self._is_balanced, points = slot.is_balanced, self._trainer.state.resume_points
        if points.reading is not None:
            points.reading = points.reading._replace(is_balanced=slot.is_balanced)
        if slot.is_balanced and not self._has_microbatches:
            raise refusal(
                'global_batch is "balanced", but Spareline sees no micro-batches to share out',
                "return spareline.Microbatches from the batch function or the collate_fn, pass "
                f"Stream(microbatches=...), {OR_CONSTANT}",
            )
        if slot.is_balanced and not self._trainer.floats.metrics.is_divided:
            raise refusal(
                'global_batch is "balanced", but run.step() gets no divide_by, so a group with '
                "more micro-batches would give each of them less weight",
                f"add up the losses and pass the number of tokens as divide_by, {OR_CONSTANT}",
            )
        if slot.is_balanced and points.sizes.is_asked_by("the loop's body"):
            raise refusal(
                'global_batch is "balanced", but the step function chooses samples itself by '
                "run.batch_id.indices(), so those of an absent group would be lost",
                f"choose all samples in the batch function, {OR_CONSTANT}",
            )

    def probe(self) -> tuple[Any, list[tuple[str, str]]]:
        """See `Source.probe`. The launcher must not take an outage for a broken script."""
        try:
            with self._trainer.state.resume_points.sizes.loading(is_warmup=True):
                return self.source.probe(self.warmup_id)
        except Exception as error:
            if not isinstance(error, SparelineError):
                launcher.report("lacks_data")
            raise

    def keep_for_warmups(self, batch: Any) -> None:
        self._warmup_copy, self._has_microbatches = None, self.source.has_microbatches(batch)
        with suppress(Exception):
            self._warmup_copy = deep_copy(batch)

    def warmup_pass(self) -> Pass:
        """The body gets a copy of the batch, because it may write into it."""
        kept, self._dealt = self._warmup_copy, None
        batch = self.source.warmup_batch(self.warmup_id) if kept is None else deep_copy(kept)
        return Pass(batch, self.warmup_id)

    def deal_warmup_batch(self, copies: int) -> DealtMicrobatches:
        batches = [self.warmup_pass().batch for _ in range(copies)]
        self._dealt = DealtMicrobatches()
        for batch in batches:
            self._dealt.add(batch, self.warmup_id, range(len(batch)))
        return self._dealt

    def pass_for(self, task: Task.Compute) -> Pass | None:
        """`None` if it was called off, or if loading has failed and no other rank waits for it."""
        if self._link.host.cancelled():
            # Most passes cannot be interrupted, so the host would be blamed a second time.
            self.failure = Done.Failed()
            return None
        batch_id, group = self.batch_of(task), task.members.group
        self._part, self.ended_in = task.group, None
        is_further = task.group != group and not task.is_check
        self._tell_launcher((batch_id.group, batch_id.batch) if is_further else None)
        self._is_control = task.control is not None
        if task.control is not None:
            own, batch_id = (
                batch_id,
                self._ahead_of(batch_id, 1 << task.control % _CONTROL_DISTANCES),
            )
            if self._has_raised and batch_id.batch <= own.batch:
                # A cache may have an earlier batch, which then works even in an outage.
                self.failure = Done.Raised()
                return None
        elif task.group == group:
            self._own = task.step, batch_id
        self._trainer.state.resume_points.sizes.is_compared = task.is_compared
        batch = self._batch_for(task, batch_id)
        if not self._has_announced and group == self._trainer.setup.rank == 0:
            self._announce(batch, batch_id)
        if self.source.has_random_access and self._link.host.cancelled():
            # Loading it again would make the group late again. A stream keeps its own copy.
            with suppress(RuntimeError, TypeError):  # Not every batch can be copied.
                self._late = (batch_id, self.source.phase()), deep_copy(batch), self.failure
        others = (Piece(self._named(task, *of), *share) for of, share in task.pieces)
        self._pieces, self.samples = [Piece(batch_id), *others], self._count_samples(batch)
        if self._is_balanced:
            batch = self._dealt = self._with_pieces(task, batch)
        if self._needs_no_pass:
            return None
        if not task.is_check and self._trainer.sharding is None:
            self._unfinished.add(self._part)
        return Pass(batch, self.source.show(batch_id), batch_id)

    def end_pass(self) -> None:
        self._tell_launcher(None)
        if not self._is_control:
            self._unfinished.discard(self._part)
        self.source.private.warn_of_writes()
        dealt, self._dealt = self._dealt, None
        if dealt is not None:
            dealt.end_pass()

    def own_batch(self, log_step: int) -> BatchId | None:
        """That of this host's group, if this host has loaded it for that step."""
        return self._own[1] if self._own is not None and self._own[0] == log_step else None

    def load_again(self, batch_id: BatchId) -> Pass | None:
        batch = self._load(batch_id)
        return Pass(batch, self.source.show(batch_id), batch_id) if self.failure is None else None

    @property
    def has_last_batch(self) -> bool:
        """Whether the stream ends with the batch of the latest pass."""
        return self.stream is not None and self.stream.is_last(self._pieces[0].batch_id)

    def floats_for_stream(self) -> Tensor | None:
        """The resume points that travel with the latest pass's gradient."""
        # The sum must have each group's point only once.
        if self.stream is None or self.stream.place(self._pieces[0].batch_id).group != self._part:
            return None
        room = self._trainer.floats.of_stream
        # An absent group's point leaves with the end of its batch, so that it can return quickly.
        ended = (it.batch_id for it in self._pieces if it.stop == it.whole)
        floats = (self.stream.floats_to_send(it, self._position.step, room) for it in ended)
        return next((it for it in floats if it is not None), None)

    def prepare_stream(self) -> None:
        """Seeks while this host gets ready to join, so that no other group waits for that."""
        if self.stream is not None and (group := self._position.assigned_group) is not None:
            with self._link.reporting("load_batch"), launcher.seeking(group):
                self.stream.prepare(self._trainer.batch_id(group, 0))

    def pass_on_resume_point(self, task: Task) -> bool:
        """Lets a returning group seek in its stream before it gets the state. It may fail."""
        connection, points = self._link.connection, self._trainer.state.resume_points
        assert connection is not None
        if isinstance(task, Task.Exchange) and task.roster.receivers:
            returning.offer_points(task.roster, points, connection.store)
        elif isinstance(task, Task.Connect):
            if not returning.fetch_point(task.roster, points, connection.host.cancelled):
                return False
            self.prepare_stream()
        return True

    def report_unread(self, last_step: int) -> None:
        if self.stream is not None and self._own is not None:
            step, batch_id = self._own
            if step >= last_step:
                self.stream.report_unread(batch_id if step > last_step else batch_id.following())

    def close(self) -> None:
        if self._is_open:
            self.source.close()

    @property
    def _needs_no_pass(self) -> bool:
        return self.failure is not None and self._trainer.sharding is None

    @property
    def _has_raised(self) -> bool:
        return self._part in self._unfinished

    def _tell_launcher(self, standing_in: tuple[int, int] | None) -> None:
        """A crash may come before the leader has heard that this host's own pass is over."""
        if standing_in != self._standing_in:
            self._standing_in = standing_in
            launcher.report({"standing_in": standing_in})

    def _current_step(self) -> int:
        return self._position.step

    def batch_of(self, task: Task.Compute) -> BatchId:
        return self._named(task, task.group, task.batch, task.dealt)

    def _named(
        self, task: Task.Compute, group: int, batch: int, dealt: tuple[int, int] | None
    ) -> BatchId:
        batch_id = self._trainer.batch_id(group, batch)
        if dealt is None:
            return batch_id
        position, groups = dealt
        turn, place = divmod(position, batch_id.groups)
        batch_id = replace(batch_id, group=place, batch=turn, resized_groups=groups or None)
        if self.stream is None or not (used := task.stream_resizes):
            return batch_id
        return self.stream.after_resizes(batch_id, Deal.of(groups, used), group, batch)

    def _batch_for(self, task: Task.Compute, batch_id: BatchId, *, is_piece: bool = False) -> Any:
        late, self._late = self._late, None
        if late is not None and late[0] == (batch_id, self.source.phase()):
            _, batch, self.failure = late
            return batch
        if task.is_check:  # The group returns by a trial, and needs its own batch only after that.
            self._late = late
        step, trained = self._trained
        trained = [it for it in trained if step == task.step and it != batch_id]
        self.source.expect([self.source.place(it.following()) for it in trained])
        self._trained = task.step, trained if task.is_check else [*trained, batch_id]
        is_control = task.control is not None and not is_piece
        if is_control and self.stream is not None:
            return self._control_of_stream(batch_id, task.control or 0)
        # No host has the whole of a batch that is shared out, and could lend it.
        is_check = is_control or (
            task.is_check and task.group != task.members.group and not is_piece
        )
        batch = self._load(batch_id, is_check=is_check)
        # What an edit makes raise, here or in the body, would be taken for a bad batch.
        self.later_loads.refuse_edits()
        return batch

    def _with_pieces(self, task: Task.Compute, batch: Any) -> DealtMicrobatches:
        """The micro-batches of the task's own batch, and then its share of the absent groups'."""
        source, dealt, failure = self.source, DealtMicrobatches(), self.failure
        for nth, piece in enumerate(self._pieces):
            count = source.count_microbatches(piece.batch_id)
            if count is not None and not piece.places(count, source.together):
                continue
            if nth:
                batch = self._batch_for(task, piece.batch_id, is_piece=True)
                self.failure = failure = failure or self.failure
                self.samples += self._count_samples(batch) if piece.stop == piece.whole else 0
            if self._needs_no_pass:
                break
            if not source.has_microbatches(batch):
                raise refusal(
                    f"a batch is a {type(batch).__name__}, but the first was Microbatches",
                    "return spareline.Microbatches for every batch",
                )
            dealt.add(batch, source.show(piece.batch_id), piece.places(len(batch), source.together))
        return dealt

    def _count_samples(self, batch: Any) -> int:
        is_counted = self._trainer.setup.rank == 0 and not self._needs_no_pass
        return self.source.count_samples(batch) * self.warmup_id.ranks if is_counted else 0

    def _load(self, batch_id: BatchId, *, is_check: bool = False) -> Any:
        """The batch, or else one with which the pass can run for the other ranks' sake."""
        trainer, source, stream = self._trainer, self.source, self.stream
        self.failure = None
        self.later_loads.begin_batch()
        placed = source.place(batch_id)
        limit = partial(self._loading, is_timed=source.has_random_access or is_check)

        def read() -> Any:
            with trainer.state.resume_points.sizes.loading(is_warmup=False):
                return source(placed)

        try:
            if stream is not None:
                with limit():
                    return self._read_stream(stream, placed, read, is_check=is_check)
            if not is_check:
                return outage.load_or_blame(read, partial(self._load_ahead, placed), limit)
            # The batch's own group finds out whether its source is up.
            with limit():
                return read()
        except EndOfStream:
            firsts = [*map(trainer.state.resume_points.first_batch, range(batch_id.groups))]
            if (firsts[batch_id.group], batch_id.batch) == (min(firsts), 0):
                from_store.check_stream_goes_on(trainer.earlier_updates, self._position.step)
            # The step will not commit.
            self.ended_in = self._position.log_step
        except SparelineError:
            raise
        except outage.SourceDown as down:
            self._await_source(down.__cause__ or down, launcher.FAULTED)
        except (LoaderTimeout, Exception) as error:
            # A stream can neither try other batches nor be read past this one.
            if stream is not None:
                self._await_source(error, launcher.in_stream(placed.group))
            else:
                report_bad_batch("loading", batch_id, error)
                self.failure = Done.Raised()
        return None if self._needs_no_pass else self._fitted(self.warmup_pass().batch, batch_id)

    def _control_of_stream(self, batch_id: BatchId, nth: int) -> Any:
        """Reading ahead costs a seek back, but only a new batch tells an exception from an outage.

        After any other failure, each warm-up batch gets two tries in a row.
        """
        batch_id = self.source.place(batch_id)
        if self._has_raised:
            self._next_in_streams.pop(batch_id.group, None)
            self.failure = Done.Raised()
            with (
                suppress(Exception),
                self._loading(is_timed=False),
                launcher.seeking(batch_id.group),
            ):
                batch, self.failure = self.source(batch_id), None
                return batch
            return None
        self.failure, other = None, replace(self.warmup_id, batch=nth // 2 % 2)
        return self._fitted(self.source.warmup_batch(other), batch_id)

    def _fitted(self, batch: Any, batch_id: BatchId) -> Any:
        count = self.source.count_microbatches(batch_id)
        # In a ramp, this rank must run as many micro-batches as the others.
        return batch if count is None else [copy_of(batch[it % len(batch)]) for it in range(count)]

    def _read_stream(
        self, stream: StreamSource, batch_id: BatchId, read: Callable[[], Any], *, is_check: bool
    ) -> Any:
        """After a crash every try begins with a seek, so the launcher hears only of those."""
        reads_on = self._next_in_streams.pop(batch_id.group, None) == batch_id and not is_check
        with nullcontext() if reads_on else launcher.seeking(batch_id.group):
            if is_check:
                return stream.for_check(batch_id, partial(self._borrow, batch_id))
            batch = outage.load_twice(read)
        self._next_in_streams[batch_id.group] = batch_id.following()
        return batch

    def _await_source(self, error: BaseException, during: launcher.Activity) -> None:
        launcher.report_error(error, during, is_caught=True)
        _log.warning("no batch can be loaded, and the run waits for that: %r", error)
        self.failure = Done.SourceDown()

    @contextmanager
    def _loading(self, *, is_timed: bool) -> Iterator[None]:
        assert self._trainer.slot is not None
        limit = time_limit(self._trainer.slot.load_batch_s) if is_timed else nullcontext()
        with self._link.reporting("load_batch"), limit:
            yield

    def _load_ahead(self, batch_id: BatchId, ahead: int) -> None:
        # A cache may have an earlier batch, so this looks back only in the last step.
        if (last := self._trainer.last_step) is not None and last > self._position.step:
            ahead = min(ahead, last - self._position.step)
        if (other := self._ahead_of(batch_id, ahead)) != batch_id:
            self.source(other)

    def _ahead_of(self, batch_id: BatchId, ahead: int) -> BatchId:
        """The data may end with the run's last step. Once that has been tried, this looks back."""
        last = self._trainer.last_step
        left = ahead if last is None else last - self._position.step
        offset = min(ahead, left) if ahead < 2 * left else -min(ahead, batch_id.batch)
        return replace(batch_id, batch=batch_id.batch + offset)

    def _borrow(self, batch_id: BatchId) -> bytes:
        assert self._link.connection is not None
        lender = self._trainer.gradients.computed_by(self._position.log_step, self._part)
        return lending.borrow(self._link.connection, lender, batch_id.group, batch_id.batch)

    def _announce(self, batch: Any, batch_id: BatchId) -> None:
        """Prints the figures that arithmetic on one group's size would have got wrong."""
        self._has_announced = True
        size = (batch_id.resized_groups or batch_id.groups) * batch_id.ranks
        line, steps = self.source.describe(batch, size), self._trainer.last_step
        if steps is not None:
            per_epoch = self.source.steps_in_epoch(size)
            epochs = "" if per_epoch is None else f" ({steps / per_epoch:.2f} epochs)"
            line += f", {steps} steps in all{epochs}"
        with suppress(OSError):  # The log's disk may be full.
            print(f"{line}\n", end="", flush=True)


def _reads_state(data: Data, trainer: Trainer) -> bool:
    """Whether a stream holds or names what updates change, and so must be read after each."""
    search = DataSearch({"stream": data.source if isinstance(data, Stream) else data})
    return any(map(search.has_found, _updated_objects(trainer)))
