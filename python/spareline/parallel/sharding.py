"""What training must do differently when a model is spread over the ranks of a group."""

from collections import Counter
from contextlib import suppress
from dataclasses import asdict
from typing import Any

import torch
from torch import nn

from spareline._native import GroupMembers, Task
from spareline.errors import GroupBroken, RestartRequired
from spareline.parallel import topology
from spareline.parallel.connections import identify
from spareline.parallel.recovery import Pipelines, fsdp_modules, reset_fsdp, start_dtensor_rng
from spareline.parallel.replica_group import ReplicaGroup
from spareline.parallel.topology import DataParallel, Topology
from spareline.state.state import State

_WARMUP_ATTEMPTS_MAX = 2


class Sharding:
    def __init__(
        self,
        group: ReplicaGroup,
        model: nn.Module,
        state: State,
        data_parallel: DataParallel | None,
    ) -> None:
        self.group = group
        self._model, self._state, self._data_parallel = model, state, data_parallel
        self._fsdp = fsdp_modules(model)
        # Spareline seeds every pass, so only now can it see which ranks were seeded alike.
        self._seed = torch.initial_seed()
        self.data = topology.DataRank(0, 1)
        self.topology = Topology(replicas=[], first_index=0, rng_stream=0)
        self._pipelines: Pipelines | None = None
        #: Whether this process has yet to finish a pass, since it began or since one was aborted.
        self._needs_warmup = True
        self._warmup_attempts: Counter[str] = Counter()

    def assign_data(self, source: object) -> None:
        self.data = topology.data_rank(self._model, source, self._data_parallel)

    def end_setup(self) -> Any:
        """Returns the findings of the first warm-up pass, unless this process must run it."""
        self._pipelines = Pipelines()
        start_dtensor_rng(self._state.parameters.values())
        findings = self.group.end_setup(self._state.device)
        if findings is not None:
            self._adopt(Topology(**findings["topology"]))
        return findings

    def compare_ranks(self, ours: Any) -> tuple[list[Any], list[int]]:
        """Ends the first warm-up pass, while the parameters still have its gradients.

        Returns every rank's `ours`, and the ranks that compute on the same tokens as this one.
        """
        tokens = [self.data.rank, topology.fsdp_rank(self._model).rank]
        part = Topology.describe(self._state.parameters, self.data, self._seed)
        parts, all_tokens, theirs = zip(*self.group.gather([part, tokens, ours]), strict=True)
        self._adopt(Topology.of_rank(self.group.rank, parts))
        return list(theirs), [rank for rank, each in enumerate(all_tokens) if each == tokens]

    def complete_setup(self, findings: dict[str, Any]) -> None:
        self.group.setup.complete(findings | {"topology": asdict(self.topology)})
        self._needs_warmup = False

    def rendezvous(self, members: GroupMembers) -> bool:
        """Returns whether all ranks must now run a warm-up pass, and then call `end_warmup`."""
        self.group.router.is_in_task = True
        if not self.group.rendezvous(members, needs_warmup=self._needs_warmup):
            return False
        # Code that communicates only in its first pass does so on a new rank alone, and hangs.
        self._warmup_attempts[identify(members.peers)] += 1
        if self._warmup_attempts[identify(members.peers)] > _WARMUP_ATTEMPTS_MAX:
            raise RestartRequired("the group's old and new processes cannot finish a pass together")
        assert self._pipelines is not None
        self._needs_warmup = True
        self._pipelines.reset()
        return True

    def end_warmup(self) -> None:
        self.group.all_have([0])
        self._needs_warmup = False
        self._warmup_attempts.clear()

    def agrees_on(self, task: Task.Compute) -> bool:
        """Whether every rank is about to compute this same batch from the same step."""
        router = self.group.router
        router.is_in_task = True
        with suppress(GroupBroken):
            if self.group.all_have([task.members.version, task.step, task.group, task.batch]):
                return True
        router.abort("the ranks were asked for different steps")
        return False

    def end_task(self) -> None:
        self.group.router.is_in_task = False

    def reduce_gradients(self) -> None:
        topology.reduce_gradients(self._state.parameters.values())

    def reshard(self) -> None:
        """Drops the gathered weights that an evaluation leaves, which may be stale by now."""
        for module in self._fsdp:
            module.reshard()

    def discard_pass(self) -> None:
        """Cleans up after an exception that a failed collective raised inside the script's code."""
        self._needs_warmup = True
        self.group.router.abort("a pass was discarded")
        with self.group.router.discarding():
            reset_fsdp(self._fsdp)

    def _adopt(self, found: Topology) -> None:
        self.topology = found
        self._state.number_from(found.first_index)
