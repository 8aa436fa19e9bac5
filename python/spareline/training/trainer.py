"""Answers the host's tasks with a PyTorch model. Only `Compute` needs the user's loop."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from torch import nn
from torch.optim import Optimizer

from spareline._native import Done, Origin, Task
from spareline.data.batch import BatchId
from spareline.errors import refusal
from spareline.gradients.overlap import OverlappedGradients
from spareline.gradients.packing import CpuGradients, CudaGradients, Gradients, Loss
from spareline.state.digest import Pending
from spareline.state.initial import InitialState
from spareline.state.state import State
from spareline.tensors import is_sharded
from spareline.training.update import Commit, Update

if TYPE_CHECKING:
    from spareline.parallel.crew import Crew

Transport = Literal["spareline", "gloo", "nccl"]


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


class Trainer:
    def __init__(self, setup: Setup, folder: Path) -> None:
        self.state = State(setup.model, setup.optimizers, setup.state, use_kernel=setup.fast_cuda)
        _check_sharding(self.state, setup.crew)
        self.gradients = _gradients_of(self.state, setup)
        self._setup = setup
        self._crew = setup.crew
        self._update = Update(
            self.state, self.gradients, setup.optimizers, setup.clip_norm, setup.on_step
        )
        #: `None` while the state is being put together, when a pass over all of it would be wasted.
        self._digest: int | None = self.state.digest().wait()
        self._versions = self.state.versions()
        # Only now: the digest has waited for the device, which a snapshot does not.
        self._initial = InitialState(self.state, folder)
        self._seat: Task.Prepare | None = None
        #: The step that led to the present state, if this host applied it to a whole slice.
        self.commit: Commit | None = None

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

    def serve(self, task: Task) -> Done:
        match task:
            case Task.Prepare():
                return self._prepare(task)
            case Task.Seed():
                self._initial.install()
                if origin := self._origin():
                    origin.read(self.state.install)
                self._digest = self.commit = None
                return Done.Changed()
            case Task.Install(shards):
                for shard in shards:
                    self.state.install(shard)
                self._digest = self.commit = None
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
        """The part to compute, or `None` if the crew cannot."""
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

    def finish(self, loss: Loss) -> Done:
        # A GPU is still busy with the backward pass, so all that does not wait for it comes first.
        # The digest is queued behind that pass: damage that reached the gradient shows in it.
        pending, changed = self.state.digest(), self.state.changed_extras()
        gradient = self.gradients.collect(loss)
        digest = pending.wait()
        self._check_untouched(digest, changed)
        if self._crew is not None and self._crew.broken:
            return Done.Failed()
        reported = None if loss is None else gradient.loss
        return Done.Computed(gradient.data, gradient.finite, digest, reported)

    def finish_warmup_pass(self) -> None:
        """Tries the optimizers too, whose state exists only after a step, and undoes it all."""
        self._check_untouched(self.state.digest().wait(), self.state.changed_extras())
        if all(parameter.grad is None for parameter in self.gradients.parameters):
            raise refusal("no parameter has a gradient", "call loss.backward() before run.step()")
        with self._alone():
            self._update.step_optimizers()
        self.state.refresh()
        self.gradients.collect(None)
        self._initial.install()
        self._refresh(self.state.digest)

    def close(self) -> None:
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
        # A joiner applies steps while it has only some shares. Tensors among the extras, such as
        # an average of the weights, may depend on all of them, so then there is only one.
        entangled = self._setup.on_step is not None and self.state.extras_hold_tensors()
        return Done.Prepared(
            summed_bytes=self.gradients.layout.summed_bytes,
            carried_bytes=self.state.buffers.size_bytes,
            state_bytes=self.state.size_bytes(),
            shares_max=1 if entangled else len(self.state.parameters),
            own_exchange=self._setup.exchange != "spareline",
            measures_sum=self._measures(),
        )

    def _origin(self) -> Origin | None:
        return None if self._seat is None else self._seat.origin

    def _measures(self) -> bool:
        return self._crew is not None and self._setup.clip_norm is not None

    def _apply(self, task: Task.Apply) -> Done:
        self.commit = None
        if not task.whole:
            self._queue_update(task)
            return Done.Applied(0, 0)
        # Without this, a bit that flipped since the vote would pass for part of the update.
        expected, pending = self._digest, self.state.digest_changing()
        commit = self._queue_update(task)
        after, before = self._refresh(self.state.digest_changing), pending.wait()
        if before == expected:
            self.commit = commit()
        return Done.Applied(before, after)

    def _queue_update(self, task: Task.Apply) -> Callable[[], Commit]:
        with self._alone():
            norm_squared = task.norm_squared if self._measures() else None
            return self._update.apply(task.step, task.total, norm_squared)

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
                f"the loop changed `{changed[0]}` outside a commit",
                "run.step() advances the schedulers; make other changes in Run(on_step=...), "
                "which every host calls once for each step",
            )


def _gradients_of(state: State, setup: Setup) -> Gradients:
    if state.device.type == "cpu":
        return CpuGradients(state)
    return OverlappedGradients(state) if setup.fast_cuda else CudaGradients(state)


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
