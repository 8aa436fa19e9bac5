"""The passes that a host runs before it joins, and what it learns from the first of them.

Compiling and autotuning happen now, while no other group waits for this one.
"""

import logging
from collections.abc import Generator, Mapping
from contextlib import ExitStack, nullcontext
from typing import Any

import torch
from torch import Tensor

from spareline._native import Task
from spareline.checks.requests import Batch, Passes, PassRequest
from spareline.checks.warmup import WarmupChecks
from spareline.data.batch import BatchId
from spareline.errors import GroupBroken, refusal
from spareline.gradients.headroom import leave_headroom, used_outside_cache
from spareline.pytorch.cuda_graphs import WAIT_FOR_CHECKS
from spareline.state.buffers import FOUND
from spareline.state.dynamic_rope import remember_lengths
from spareline.state.model import Place, facts
from spareline.state.optimizers import describe_state, state_keys
from spareline.state.settings import Facts
from spareline.training.captures import Captures
from spareline.training.feed import Feed
from spareline.training.metrics import Metrics, MetricsFormat
from spareline.training.position import Pass, Position
from spareline.training.totals import CARRIED
from spareline.training.trainer import Trainer

_ERRORS_MAX = 2
_COPIES = {Batch.DEALT_ONCE: 1, Batch.DEALT_TWICE: 2, Batch.DEALT_THRICE: 3}

_log = logging.getLogger(__name__)


class WarmUp:
    """A context manager, since a probe may have changed the process for the pass in progress."""

    def __init__(
        self, trainer: Trainer, position: Position, feed: Feed, checks: WarmupChecks
    ) -> None:
        self._trainer, self._position, self._feed, self._checks = trainer, position, feed, checks
        #: What must be the same on all hosts, apart from the model's tensors.
        self.facts: Facts = []
        #: What an update keeps in the optimizers' state.
        self.optimizer_state: list[tuple[str, list[str]]] = []
        #: What the first pass has shown about the script. `None` until it has reached `run.step`.
        self._findings: dict[str, Any] | None = None
        #: What the body has raised in its tries at that pass.
        self._errors: list[BaseException] = []
        #: Whether it has left out `backward` there, as it may for a loss that is not finite.
        self._has_lacked_gradient = False
        self._probes: Passes[None] | None = None
        self._first = self._first_passes()
        #: Whether the passes that test a balanced run have begun. They are the last ones.
        self._knows_of_balance = False
        self.captures = Captures()

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if self._probes is not None:
            if isinstance(error, GroupBroken | Exception):
                self._probes.throw(error)
            self._probes.close()

    def next_pass(self) -> Pass | None:
        """The first pass, and then those that the checks ask for."""
        if (first := next(self._first, None)) is not None:
            self._checks.note_batch(first.batch)
            return first
        if self._findings is None:
            self.captures.allow()
            return None
        self._position.step = 1
        sharding = self._trainer.sharding
        if self._probes is None:
            self._probes = self._all_probes(has_divisor=self._findings["metrics"]["has_divisor"])
        if (request := next(self._probes, None)) is not None:
            return self._requested(request)
        if sharding is not None:
            sharding.complete_setup(self._findings)
        return None

    def has_passes_for(self, slot: Task.Prepare) -> bool:
        """Unless the model is sharded, only its slot tells a host that the run is balanced."""
        return slot.is_balanced and self._trainer.sharding is None and not self._knows_of_balance

    def resume_for(self, slot: Task.Prepare) -> None:
        """`next_pass` then gives those passes."""
        self._probes = self._probes_for_balance(slot)

    def end_pass(self, metrics: Metrics) -> None:
        """The body has called `run.step`."""
        if self._findings is not None:
            if self._knows_of_balance:
                divisor = self._trainer.floats.metrics.own_divisor(metrics)
                self._checks.after_dealt_pass(float(divisor))
            self._checks.note_metrics(self._trainer.floats.metrics.own_values(metrics))
            return self._trainer.drop_gradient()
        if self._trainer.sharding is not None:
            self._feed.source.check_ranks(self._trainer.sharding.group.gather)
        elif not (self._has_gradient() or self._has_lacked_gradient or self._errors):
            self._has_lacked_gradient = True
            return self._trainer.drop_gradient()
        self._findings = self._learn_from_pass(metrics)
        self._checks.note_metrics(self._trainer.floats.metrics.own_values(metrics))

    def tries_again_after(self, error: BaseException) -> bool:
        """A mistake in the script raises on the second batch too, and then ends the process."""
        has_tried = self._has_lacked_gradient or len(self._errors) == _ERRORS_MAX
        if self._findings is not None or has_tried:
            return False
        self._errors.append(error)
        return True

    def _first_passes(self) -> Generator[Pass, None, None]:
        """One pass, unless the body raises in it, or this rank's group is not there to run it."""
        trainer, feed, errors = self._trainer, self._feed, self._errors
        state, sharding = trainer.state, trainer.sharding
        batch, data_facts = feed.probe()
        feed.keep_for_warmups(batch)
        self.facts = trainer.setup.facts(state) + data_facts
        # A sharded model's host has joined already, so its facts are compared at a resync.
        own = [] if sharding is None else facts(trainer.setup.model)
        self._checks.before_first_pass()
        state.attributes.note_initial()
        trainer.record_setup(own + self.facts)
        leave_headroom(state.device, used_outside_cache(state.device))
        if findings := sharding and sharding.end_setup():
            return self._adopt(findings)
        yield Pass(batch, feed.warmup_id)
        if self._has_lacked_gradient:
            yield self._with_another_batch()
        if not errors:
            return
        # The run would skip a batch on which the body raises, so it must not prevent the start.
        yield Pass(feed.source.warmup_batch(feed.warmup_id), feed.warmup_id)
        if len(errors) == 1:
            raise errors[0]  # It is not the batch's fault, but that of code which runs only once.
        _log.warning("the warm-up takes another batch, because the step raised %r", errors[0])
        for error in errors:
            error.__traceback__ = None  # Its frames hold the activations.
        yield self._with_another_batch()

    def _with_another_batch(self) -> Pass:
        feed = self._feed
        feed.source.replace_warmup_batch()
        feed.keep_for_warmups(batch := feed.source.warmup_batch(feed.warmup_id))
        return Pass(batch, feed.warmup_id)

    def _has_gradient(self) -> bool:
        return any(it.grad is not None for it in self._trainer.gradients.parameters)

    def _all_probes(self, *, has_divisor: bool) -> Passes[None]:
        source, first, sharding = self._feed.source, self._feed.warmup_id, self._trainer.sharding
        yield from self._checks.probes(source, first, sharding, has_divisor=has_divisor)
        if sharding is not None and sharding.group.slot.is_balanced:
            yield from self._probes_for_balance(sharding.group.slot)
        gather = (lambda ours: [ours]) if sharding is None else sharding.group.gather
        yield from self.captures.passes(self._checks, gather)

    def _probes_for_balance(self, slot: Task.Prepare) -> Passes[None]:
        self._knows_of_balance = True
        self._feed.take_slot(slot)
        yield from self._checks.probes_for_balance(self._trainer.sharding)

    def _requested(self, request: PassRequest) -> Pass:
        source, batch_id = self._feed.source, self._feed.warmup_id
        if isinstance(request.batch, BatchId):
            batch_id, self._position.step = request.batch, request.batch.batch + 1
            batch = source.warmup_batch(batch_id)
        elif request.batch is Batch.OTHER:
            self._checks.note_other_batch()
            batch = source.warmup_batch(batch_id.following())
        elif request.batch in _COPIES:
            batch = self._feed.deal_warmup_batch(_COPIES[request.batch])
        else:
            batch = self._feed.warmup_pass().batch
        return Pass(batch, batch_id, seed=request.seed)

    def _learn_from_pass(self, metrics: Metrics) -> dict[str, Any]:
        """Tries the optimizers too, whose state exists only after a step, and undoes it all.

        The pass also shows which metrics the loop has, and which other tensors the model changes.
        """
        trainer = self._trainer
        state, sharding = trainer.state, trainer.sharding
        self._checks.after_first_pass()
        trainer.updates_with_autograd = torch.is_grad_enabled()
        if not (self._has_gradient() or state.is_frozen):
            raise refusal(
                "no parameter has a gradient",
                "call loss.backward() before run.step(); if a CUDA graph holds it, "
                + WAIT_FOR_CHECKS,
            )
        state.attributes.note_default_modes()
        state.buffers.busy = busy = state.buffers.changed()
        changed_buffers = [state.buffers.places[name] for name in busy]
        described = MetricsFormat.describe(metrics)
        trainer.end_backward()
        if sharding is None:
            merged = MetricsFormat.merge([described], 0, [0])
        else:
            loss = trainer.floats.metrics.own_loss(metrics)
            stats = [name for name in metrics.stats if name != CARRIED]
            ranks, duplicates = sharding.compare_ranks(described, loss, stats)
            merged = MetricsFormat.merge(ranks, sharding.group.rank, duplicates)
        self._try_update()
        unsaved = state.constants.take_changed()
        self._checks.after_undoing(changed_buffers + [place for place, *_ in unsaved.values()])
        self._fix_bucketing(unsaved, merged)
        # The pass has loaded libraries, and connected the group's own communicators.
        leave_headroom(state.device, outside_bytes := used_outside_cache(state.device))
        findings = {"buffers": list(unsaved), "metrics": merged, "outside": outside_bytes}
        findings["autograd"] = trainer.updates_with_autograd
        return findings | {"optimizer_keys": trainer.seed.optimizer_keys, "busy": busy}

    def _try_update(self) -> None:
        trainer = self._trainer
        state, sharding, gradients = trainer.state, trainer.sharding, trainer.gradients
        # The gradients are made dense, and of the types that a committed step will have.
        gradients.collect(None)
        total = gradients.sum_alone()
        watching = nullcontext() if sharding is None else sharding.trying_optimizers()
        with watching, gradients.averaged(total) as average:
            state.buffers.commit(average.carried)
            trainer.update.note_tried_gradient()
            with self._checks.trying_update(undo := ExitStack()), average.views.noting_kept():
                trainer.update.try_optimizers()
        state.copy_out_of(set(gradients.storages()))
        gradients.release_kept()
        self.optimizer_state = describe_state(trainer.setup.optimizers)
        trainer.seed.optimizer_keys = state_keys(trainer.setup.optimizers)
        state.refresh()
        undo.close()
        trainer.seed.restore()

    def _adopt(self, findings: Any) -> None:
        """This rank's predecessor has found these."""
        state = self._trainer.state
        leave_headroom(state.device, findings["outside"])
        self._trainer.seed.optimizer_keys = findings["optimizer_keys"]
        state.buffers.busy = findings["busy"]
        self._trainer.updates_with_autograd = findings.get("autograd", True)
        self._fix_bucketing(state.constants.take_changed(findings["buffers"]), findings["metrics"])

    def _fix_bucketing(
        self, unsaved: Mapping[str, tuple[Place, Tensor, Tensor]], metrics: Any
    ) -> None:
        """Makes room for the tensors that a pass changes, and for its metrics."""
        trainer = self._trainer
        state, floats = trainer.state, trainer.floats
        for name, found in unsaved.items():
            state.buffers.add(path := FOUND + name, *found)
            state.buffers.busy = [*state.buffers.busy, path]
        remember_lengths(state, trainer.hooks, self._is_balanced)
        has_new_buffers = bool(unsaved or state.buffers.memories)
        state.buffers.reset()
        state.constants.check()
        floats.metrics = MetricsFormat.of_group(metrics, state.device)
        if has_new_buffers or floats.metrics.floats or floats.of_stream:
            trainer.gradients.make_room(floats.stream_offset + floats.of_stream)
        trainer.known.refresh()
        if has_new_buffers:
            trainer.seed.retake()

    def _is_balanced(self) -> bool:
        slot = self._trainer.slot
        return self._knows_of_balance or (slot is not None and slot.is_balanced)
