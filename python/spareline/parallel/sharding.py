"""What training must do differently when a model is spread over the ranks of a group."""

import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import asdict, replace
from typing import Any
from unittest.mock import patch

import torch
from torch import nn
from torch.utils.data import DistributedSampler

from spareline import timeouts
from spareline._native import BuiltModel, Done, GroupMembers, SparelineError, Task
from spareline.errors import GroupBroken, RestartRequired
from spareline.layout import layout_of, local
from spareline.parallel import topology
from spareline.parallel.backends import REVOKES_NCCL, is_out_of_memory
from spareline.parallel.connections import identify
from spareline.parallel.replica_group import ReplicaGroup
from spareline.parallel.tokens import token_places
from spareline.parallel.topology import DataParallel, Topology
from spareline.pytorch.torch_compat import (
    FsdpSettings,
    FsdpWeights,
    Pipelines,
    all_fsdp_weights,
    float8_weights,
    forget_float8_scales,
    fsdp_modules,
    fsdp_phases,
    have_own_placements,
    reset_fsdp,
    resharding,
)
from spareline.state.extras import entry_path
from spareline.state.state import State, check_trained

_WARMUP_ATTEMPTS_MAX = 2
_UPDATE_BEGINS, _UPDATE_ENDS = -2, -3


class Sharding:
    def __init__(
        self,
        group: ReplicaGroup,
        model: nn.Module,
        state: State,
        data_parallel: DataParallel | None,
        collective_update: bool,
        context_parallel: DataParallel | None,
    ) -> None:
        self.group = group
        self._model, self._state, self._data_parallel = model, state, data_parallel
        self._fsdp = fsdp_modules(model)
        self._reshard = resharding(self._fsdp)
        self._float8 = float8_weights(state.parameters.values())
        self._laid_out = [(layout_of(p), p) for p in state.parameters.values()]
        # Spareline seeds every pass, so only now can it see which ranks were seeded alike.
        self._seed = torch.initial_seed()
        self.data = topology.DataRank(0, 1)
        #: Whether `data` comes from FSDP2's mesh alone, which the first pass must then bear out.
        self._is_data_inferred = False
        self._context = None if context_parallel is None else topology.rank_among(context_parallel)
        #: Whether the script has called `run.evaluate`.
        self.evaluates = False
        self._traffic = topology.Traffic(model)
        self.topology = Topology(replicas=[], first_index=0, rng_stream=0)
        #: Whether the optimizer or `on_step` communicates, so that all ranks must update together.
        self.collective_update = collective_update and group.size > 1
        self._task_began_at, self._task_s = 0.0, 0.0
        #: How often the ranks have missed each other for an update, since they last took a step.
        self._updates_missed = 0
        #: What a pass changes in PyTorch's objects, as a new rank has it.
        self._before_first_pass: list[FsdpSettings | Pipelines] = []
        #: Whether this process has yet to finish a pass, since it began or since one was aborted.
        self._needs_warmup = True
        self._warmup_attempts: Counter[str] = Counter()
        #: Those of all models that exist after the first pass. A new rank lacks any later ones.
        self.fsdp_weights: list[FsdpWeights] | None = None

    def assign_data(self, sampler: DistributedSampler[Any] | None) -> None:
        self.data = topology.data_rank(self._model, sampler, self._data_parallel)
        self._is_data_inferred = self._data_parallel is None and sampler is None

    def end_setup(self) -> Any:
        """Returns the findings of the first warm-up pass, unless this process must run it."""
        self._before_first_pass = [FsdpSettings(self._fsdp), Pipelines()]
        for layout, parameter in self._laid_out:
            layout.end_setup(parameter)
        findings = self.group.end_setup(self._state.device)
        if findings is not None:
            self._adopt(Topology(**findings["topology"]))
            self.collective_update = findings["collective_update"]
        else:
            self.group.router.observer = self._traffic.observe
        return findings

    def token_place(self) -> list[int]:
        """The same on the ranks that compute on the same tokens."""
        return [self.data.rank, topology.fsdp_rank(self._model).rank, self.topology.context_rank]

    @contextmanager
    def noting_reducers(self) -> Iterator[list[Any]]:
        """The list gets what `after_reductions` needs, unless the script has named its ranks."""
        reducers, traffic = list[Any](), topology.Traffic(self._model)
        router, is_inferred = (
            self.group.router,
            self._context is None and self.topology.context_rank,
        )
        with patch.object(router, "observer", traffic.observe) if is_inferred else nullcontext():
            yield reducers
        reducers += traffic.describe()["reducers"]

    def compare_ranks(
        self, ours: Any, loss: float | None, stats: list[str]
    ) -> tuple[list[Any], list[int]]:
        """Ends the first warm-up pass, while the parameters still have its gradients.

        Returns every rank's `ours`, and the ranks that compute on the same tokens as this one.
        """
        self.group.router.observer = None
        if self._is_data_inferred:
            self._traffic.check_own_batches()
        traffic = self._traffic.describe()
        part = Topology.describe(self._state.parameters, self.data, self._seed, traffic)
        part |= {
            "place": self.token_place()[:2],
            "context_rank": self._context and self._context.rank,
        }
        part |= {"loss": loss, "stats": stats, "evaluates": self.evaluates}
        part["is_trained"] = not self._state.is_frozen
        saved = [*self._state.buffers.places, *map(entry_path, self._state.extras.read())]
        parts, theirs, all_saved = zip(*self.group.gather([part, ours, saved]), strict=True)
        check_trained(any(each["is_trained"] for each in parts))
        elsewhere = sorted(set().union(*all_saved).difference(saved))
        found, places = Topology.of_rank(self.group.rank, parts), token_places(parts)
        own = places[self.group.rank]
        self._adopt(replace(found, saved_elsewhere=elsewhere, context_rank=own[-1]))
        return list(theirs), [rank for rank, each in enumerate(places) if each == own]

    @contextmanager
    def trying_optimizers(self) -> Iterator[None]:
        """Finds out whether the optimizers of any rank communicate."""
        before = self.group.router.calls
        yield
        ours = self.collective_update or self.group.router.calls > before
        self.collective_update = any(self.group.gather(ours))

    def complete_setup(self, findings: dict[str, Any]) -> None:
        ours = {"topology": asdict(self.topology), "collective_update": self.collective_update}
        self.group.setup.complete(findings | ours)
        self._note_warm()

    def _note_warm(self) -> None:
        self._needs_warmup = False
        if self.fsdp_weights is None:
            self.fsdp_weights = all_fsdp_weights()

    def describe(self, last_step: int | None) -> BuiltModel:
        held = sum(local(parameter).numel() for parameter in self._state.parameters.values())
        builds_alone, updates_alone = self.group.setup.is_recorded, not self.collective_update
        return BuiltModel(held, last_step, builds_alone, updates_alone)

    def apply(self, task: Task.Apply, update: Callable[[], Done]) -> Done:
        """Runs `update` alone, or if it communicates, only if all ranks run it for this step."""
        if not self.collective_update:
            with self.group.updating_alone():
                return update()
        # Ranks that began their resyncs together mostly finish them within one pass of each other.
        # If one has a busier link, the others must wait longer, or they would miss it every time.
        pass_s = max(self._task_s, timeouts.LOCKSTEP_MIN_S)
        patience_s = min(
            pass_s * 2 ** min(self._updates_missed, 5), pass_s + timeouts.LOCKSTEP_EXTRA_MAX_S
        )
        try:
            is_due = task.is_participant or self.group.all_wait_at(task.step, patience_s)
        except GroupBroken:
            return Done.Failed()  # The leader answers this with a new rendezvous.
        self._updates_missed = 0 if task.is_participant else self._updates_missed + (not is_due)
        try:
            if not (task.whole and is_due and self.group.all_have(task.step, _UPDATE_BEGINS)):
                return Done.OutOfStep()
            with self.group.router.reads.in_update():
                done = update()
            # A rank whose NCCL kernels were aborted may have sent garbage, and fails here.
            if self.group.all_have(task.step, _UPDATE_ENDS):
                return done
        except (GroupBroken, Exception) as error:
            if not self.is_caused_by_a_lost_rank(error):
                raise
        # Another rank is at fault, so this one drops its state without reporting a failure.
        self.group.router.abort("an update has failed")
        return Done.OutOfStep()

    def is_caused_by_a_lost_rank(self, error: BaseException) -> bool:
        """Libraries wrap exceptions, and an aborted NCCL kernel leaves garbage to trip over."""
        is_own = isinstance(error, SparelineError) or is_out_of_memory(error)
        return self.group.is_broken_after(error) and not is_own

    def rendezvous(self, members: GroupMembers) -> bool:
        """Returns whether all ranks must now run a warm-up pass, and then call `end_warmup`."""
        self._begin_task()
        if not self.group.rendezvous(members, needs_warmup=self._needs_warmup):
            return False
        # Code that communicates only in its first pass does so on a new rank alone, and hangs.
        self._warmup_attempts[identify(members.peers)] += 1
        if self._warmup_attempts[identify(members.peers)] > _WARMUP_ATTEMPTS_MAX:
            raise RestartRequired("the group's old and new processes cannot finish a pass together")
        self._needs_warmup = True
        # Otherwise no rank is new, and a CUDA graph may hold the buffers that a reset would drop.
        if self.group.takes_new_ranks:
            for saved in self._before_first_pass:
                saved.reset()
            self._state.masters.aborted()
        return True

    def end_warmup(self) -> None:
        self.group.all_have()
        self._note_warm()
        self._warmup_attempts.clear()

    def agrees_on(self, task: Task.Compute) -> bool:
        """Whether all ranks are about to compute this batch and step."""
        self._begin_task()
        with suppress(GroupBroken):
            values = task.members.version, task.step, task.group, task.batch
            if self.group.compare(values, flag=False)[0]:
                return True
        self.group.router.abort("the ranks were asked for different steps")
        return False

    def any_rank_owes(self, step: int, owes: bool) -> bool:
        """Whether some rank has yet to run the body after this step as its owner."""
        self._begin_task()
        agrees, owes = self.group.compare([step], owes)
        if not agrees:
            self.group.router.abort("the ranks were asked for different steps")
            self.group.router.check()
        return owes

    def end_task(self) -> None:
        self.group.router.end_task()
        # The next rendezvous must try every path that a pass needs, or it would miss a dead one.
        self._needs_warmup |= self.group.router.failure is not None
        self._task_s = time.monotonic() - self._task_began_at

    def fsdp_phases(self) -> set[str]:
        return fsdp_phases(self._fsdp)

    def reduce_gradients(self) -> None:
        if have_own_placements(list(self._state.parameters.values())):
            return
        for layout, parameter in self._laid_out:
            layout.reduce_gradient(parameter)

    def reshard(self) -> None:
        """Drops the gathered weights that an evaluation leaves, which may be stale by now."""
        self._reshard()
        # So may scales that were computed after the last step, which a new rank also lacks.
        forget_float8_scales(self._float8)

    def discard_pass(self) -> None:
        """Cleans up after an exception that a failed collective raised inside the script's code."""
        self._needs_warmup = True
        if not self.group.discard_pass():
            return
        if self._state.device.type == "cuda" and not REVOKES_NCCL:
            # An interrupted batch of sends leaves this thread inside ncclGroupStart for good.
            raise RestartRequired("a pass was aborted, and this PyTorch cannot reset NCCL")
        with self.group.router.discarding():
            reset_fsdp(self._fsdp)

    def leave_pass_together(self, error: Exception, tell: Callable[[], Any]) -> Any:
        """Calls the collective `tell`, or raises `error` if other ranks are stuck in the pass."""
        try:
            with self.group.waiting_briefly("the other ranks are still in the pass"):
                answer = tell()
        except GroupBroken:
            raise error from None
        if self.fsdp_phases() - {"IDLE"}:
            reset_fsdp(self._fsdp)
        return answer

    def _begin_task(self) -> None:
        self.group.router.is_in_task, self._task_began_at = True, time.monotonic()

    def _adopt(self, found: Topology) -> None:
        self.topology = found
        self._state.number_from(found.first_index)
