"""Answers the host's tasks with a PyTorch model. Only `Compute` needs the user's loop."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from torch import nn
from torch.optim import Optimizer

from spareline._native import Done, Origin, Sum, Task
from spareline.data.batch import BatchId
from spareline.errors import refusal
from spareline.gradients.overlap import OverlappedGradients
from spareline.gradients.packing import CpuGradients, CudaGradients, Gradients
from spareline.state.attributes import Value, differences
from spareline.state.digest import Pending
from spareline.state.initial import InitialState
from spareline.state.state import State
from spareline.tensors import is_sharded
from spareline.training.checks import LoopChecks
from spareline.training.metrics import Metrics, MetricsFormat
from spareline.training.schedulers import Schedulers
from spareline.training.update import Commit, Update

if TYPE_CHECKING:
    from spareline.parallel.crew import Crew

Transport = Literal["spareline", "gloo", "nccl"]

_CHANGE_IT_AT_A_COMMIT = (
    "run.step() advances the schedulers; make other changes in Run(on_step=...), which every host "
    "calls once for each step, or before building the Run"
)


@dataclass(frozen=True)
class Setup:
    """What the user hands over. `Run` explains each field."""

    model: nn.Module
    optimizers: Sequence[Optimizer]
    state: Mapping[str, object]
    clip_norm: float | None = None
    on_step: Callable[[Commit], object] | None = None
    exchange: Transport = "spareline"
    crew: "Crew | None" = None
    fast_cuda: bool = False
    schedulers: Sequence[object] | None = None


class Trainer:
    """Owns this host's state, and checks that it changes only when a step is committed."""

    def __init__(self, setup: Setup, folder: Path) -> None:
        self.state = State(setup.model, setup.optimizers, setup.state, use_kernel=setup.fast_cuda)
        _check_sharding(self.state, setup.crew)
        setup.model.zero_grad()
        self._metrics = MetricsFormat(Metrics(), self.state.device)
        self.gradients = _gradients_of(self.state, setup, self._metrics)
        self.checks = LoopChecks(self.state)
        self._folder = folder
        self._setup = setup
        self._crew = setup.crew
        self._schedulers = Schedulers(
            setup.state, setup.optimizers, setup.schedulers, has_on_step=setup.on_step is not None
        )
        self._update = Update(
            self.state, setup.optimizers, self._schedulers, setup.clip_norm, setup.on_step
        )
        self._attributes_before_warmup: dict[str, Value] = {}
        #: `None` while the state is being put together, when a pass over all of it would be wasted.
        self._digest: int | None = self.state.digest().wait()
        self._versions = self.state.versions()
        # A snapshot does not wait for the device, so it must come after the digest, which does.
        self._initial = InitialState(self.state, folder)
        self._seat: Task.Prepare | None = None
        #: The step that led to the present state, if this host applied it to a whole slice.
        self.commit: Commit | None = None
        #: Whether this host's group was the lowest of those that computed that step.
        self.is_main_group = False

    def facts(self) -> list[tuple[str, str]]:
        """What must be the same on all hosts, apart from the model's tensors."""
        setup = self._setup
        facts = [
            ("optimizer", ", ".join(type(each).__name__ for each in setup.optimizers)),
            ("clip_norm", str(setup.clip_norm)),
            ("exchange", setup.exchange),
        ]
        for index, optimizer in enumerate(setup.optimizers):
            for number, group in enumerate(optimizer.param_groups):
                where = f"optimizer[{index}].param_groups[{number}]"
                facts += [(f"{where}.{k}", str(v)) for k, v in group.items() if "param" not in k]
        for name, content in self.state.extras.read().items():
            facts.append((name, f"state with initial digest {content.digest():016x}"))
        return facts

    def begin_warmup_pass(self, facts: Sequence[tuple[str, str]]) -> None:
        self._check_untouched(self.state.digest().wait(), self.state.changed_extras())
        self.checks.before_next_batch()
        self.state.constants.check()
        self.state.attributes.note_initial()
        self._attributes_before_warmup = self.state.attributes.read()
        self.state.record_setup(facts)
        self._refresh(self.state.digest)

    def serve(self, task: Task) -> Done:
        match task:
            case Task.Prepare():
                return self._prepare(task)
            case Task.Seed():
                self._initial.install()
                if origin := self._origin():
                    origin.read(partial(self.state.inherit, schedulers=self._schedulers.names))
                self._forget_step()
                return Done.Changed()
            case Task.Install(shards):
                for shard in shards:
                    self.state.install(shard)
                self._forget_step()
                return Done.Changed()
            case Task.Digest():
                if self._digest is None:
                    return Done.Digest(self._refresh(self.state.digest))
                return Done.Digest(self.state.digest().wait())
            case Task.Rendezvous(mates):
                # Without mates a host warms up alone, which the warm-up pass has seen to.
                is_warm = self._crew is None or not mates.peers or self._crew.meet(mates)
                return Done.Rendezvous() if is_warm else Done.Failed()
            case Task.Measure(total):
                return Done.Measured(self.gradients.norm_squared(total))
            case Task.Apply():
                return self._apply(task)
        raise AssertionError(f"{task} is for the loop to answer")

    def begin(self, task: Task.Compute) -> BatchId | None:
        """The batch to compute, or `None` if the crew cannot."""
        assert self._seat is not None
        seat = self._seat
        if self._crew is not None and not self._crew.agrees_on(task):
            return None
        return BatchId(task.group, task.batch, seat.rank, seat.groups, seat.ranks, seat.seed)

    def clear(self) -> None:
        """Undoes what earlier passes left behind, an evaluation's included."""
        self.gradients.begin()
        self.state.buffers.reset()
        if self._crew is not None:
            self._crew.reshard()

    def finish(self, metrics: Metrics) -> Done:
        """Collects the gradient that the loop's body has computed."""
        group = None if self._crew is None else self._crew.group
        loss, floats = self._metrics.pack(metrics, group)
        # A GPU is still busy with the backward pass, so all that does not wait for it comes first.
        # The digest is queued behind that pass: damage that reached the gradient shows in it.
        pending, changed = self.state.digest(), self.state.changed_extras()
        gradient = self.gradients.collect(loss, floats)
        digest = pending.wait()
        self._check_untouched(digest, changed)
        self.state.buffers.reset()
        if self._crew is not None and self._crew.broken:
            return Done.Failed()
        self.state.constants.check()
        divisor = 1 if floats is None else float(floats[0]) or 1
        reported = None if loss is None else gradient.loss / divisor
        return Done.Computed(gradient.data, gradient.finite, digest, reported)

    def finish_warmup_pass(self, metrics: Metrics) -> None:
        """Tries the optimizers too, whose state exists only after a step, and undoes it all.

        The pass also shows which metrics the loop has, and which other tensors the model changes.
        """
        state = self.state
        self.checks.end_warmup()
        self.check_unchanged()
        if all(parameter.grad is None for parameter in self.gradients.parameters):
            raise refusal("no parameter has a gradient", "call loss.backward() before run.step()")
        changed_attributes = differences(self._attributes_before_warmup, state.attributes.read())
        changed_buffers = [state.buffers.places[name] for name in state.buffers.changed()]
        # The gradients are made dense, and of the types that a committed step will have.
        total = Sum([self.gradients.collect(None).data], 1)
        with self._alone(), self.gradients.averaged(total):
            self._update.try_optimizers()
        state.refresh()
        self._initial.install()

        unsaved = state.constants.take_changed()
        for name, (place, value) in unsaved.items():
            state.buffers.add(f"spareline.buffers.{name}", place, value)
            changed_buffers.append(place)
        self.checks.check_no_lazy_init(changed_buffers, changed_attributes)
        state.buffers.reset()
        state.constants.check()
        self._metrics = MetricsFormat(metrics, state.device)
        if unsaved or self._metrics.floats:
            self.gradients.close()
            self.gradients = _gradients_of(state, self._setup, self._metrics)
        self._refresh(state.digest)
        if unsaved:
            self._initial.close()
            self._initial = InitialState(state, self._folder)

    def check_unchanged(self) -> None:
        """Before the host has joined, any change is taken for the loop's, and none for damage."""
        digest = self.state.digest().wait()
        self._check_untouched(digest, self.state.changed_extras())
        if digest != self._digest:
            raise refusal(
                "the loop changed a parameter or an optimizer's state through `.data`",
                _CHANGE_IT_AT_A_COMMIT,
            )

    def close(self) -> None:
        self.checks.close()
        self.clear()
        self.gradients.close()
        self._update.close()
        self._initial.close()

    def _prepare(self, seat: Task.Prepare) -> Done:
        if self._crew is None and seat.ranks > 1:
            raise refusal(
                f"the run has {seat.ranks} hosts in each group, but the model is not sharded",
                "shard it over the mesh of a spareline.Crew, or set hosts_per_group to 1",
            )
        if self._crew is not None and seat.rank != self._crew.seat.rank:
            self._crew.start_over()
        self._seat = seat
        # A host that resyncs applies steps while it has only some shares of the state. An average
        # of the weights in `state` depends on all of them, so such a state is sent as one share.
        entangled = self._update.runs_user_code and self.state.extras_hold_tensors()
        return Done.Prepared(
            summed_bytes=self.gradients.layout.summed_bytes,
            carried_bytes=self.state.buffers.size_bytes,
            state_bytes=self.state.size_bytes(),
            shares_max=1 if entangled else len(self.state.parameters),
            update_may_span_shares=self._update.runs_user_code,
            own_exchange=self._setup.exchange != "spareline",
            measures_sum=self._measures(),
        )

    def _forget_step(self) -> None:
        self._digest, self.commit, self.is_main_group = None, None, False

    def _origin(self) -> Origin | None:
        return None if self._seat is None else self._seat.origin

    def _measures(self) -> bool:
        return self._crew is not None and self._setup.clip_norm is not None

    def _apply(self, task: Task.Apply) -> Done:
        self.commit, self.is_main_group = None, task.is_first_participant
        if not task.whole:
            self._queue_update(task)
            return Done.Applied(0, 0)
        # Without this, a bit that flipped since the vote would pass for part of the update.
        # Only user code can read or change a frozen parameter during an update.
        digest = self.state.digest if self._update.runs_user_code else self.state.digest_changing
        expected, pending = self._digest, digest()
        commit = self._queue_update(task)
        after, before = self._refresh(digest), pending.wait()
        if before == expected:
            self.commit = commit()
        return Done.Applied(before, after)

    def _queue_update(self, task: Task.Apply) -> Callable[[], Commit]:
        with self._alone():
            norm_squared = task.norm_squared if self._measures() else None
            return self._update.apply(
                task.step, task.total, norm_squared, self.gradients, self._metrics
            )

    def _alone(self) -> AbstractContextManager[None]:
        return nullcontext() if self._crew is None else self._crew.group.forbidden()

    def _refresh(self, digest: Callable[[], Pending]) -> int:
        self.state.refresh()
        pending = digest()
        self._versions = self.state.versions()
        self._digest = pending.wait()
        return self._digest

    def _check_untouched(self, digest: int, changed: list[str]) -> None:
        """Tells a mistake in the loop, which would recur on every host, from damaged memory."""
        if digest != self._digest:
            versions = self.state.versions()
            changed += [name for name in versions if versions[name] != self._versions[name]]
        if changed:
            raise refusal(
                f"the loop changed `{changed[0]}` outside a commit", _CHANGE_IT_AT_A_COMMIT
            )


def _gradients_of(state: State, setup: Setup, metrics: MetricsFormat) -> Gradients:
    if state.device.type == "cpu":
        return CpuGradients(state, metrics.floats)
    return (OverlappedGradients if setup.fast_cuda else CudaGradients)(state, metrics.floats)


def _check_sharding(state: State, crew: "Crew | None") -> None:
    for name, parameter in state.parameters.items():
        if crew is None:
            fits = not is_sharded(parameter)
        else:
            placements = getattr(parameter, "placements", ())
            fits = [placement.is_shard(0) for placement in placements] == [True]
        if not fits:
            raise refusal(
                f"`{name}` is not sharded along dimension 0 over the mesh of the run's crew",
                "call fully_shard(model, mesh=crew.mesh) on the root, and pass Run(crew=crew)",
            )
