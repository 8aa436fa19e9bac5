"""What the script hands over to a `Run`."""

import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal

import torch
from torch import nn
from torch.optim import Optimizer

from spareline.state.settings import MIXTURE, Facts
from spareline.state.shard import Content
from spareline.state.state import State
from spareline.training.update import Commit

if TYPE_CHECKING:
    from spareline.parallel.replica_group import ReplicaGroup
    from spareline.parallel.topology import DataParallel

Transport = Literal["auto", "gloo", "nccl"]


@dataclass(frozen=True)
class Setup:
    """`Run` explains each field."""

    model: nn.Module
    optimizers: Sequence[Optimizer]
    state: Mapping[str, object]
    clip_norm: float | None = None
    on_step: Callable[[Commit], object] | None = None
    exchange: Transport = "auto"
    #: `None` unless the script has called `init_process_group`.
    group: "ReplicaGroup | None" = None
    wire_dtype: torch.dtype = torch.float32
    schedulers: Sequence[object] | None = None
    data_parallel: "DataParallel | None" = None
    collective_update: bool = False
    partial_updates: bool = False
    health_check: Callable[[], object] | None = None
    context_parallel: "DataParallel | None" = None
    start_step: int = 0
    start_batch: int | None = None
    graphed_update: bool = False

    @property
    def rank(self) -> int:
        """This host's, in its group."""
        return 0 if self.group is None else self.group.rank

    def facts(self, state: State) -> Facts:
        """What must be the same on all hosts for the whole run, apart from the model's tensors."""
        sizes = [[len(group["params"]) for group in each.param_groups] for each in self.optimizers]
        extras = state.extras.read()
        facts = [
            ("optimizer", ", ".join(type(each).__name__ for each in self.optimizers)),
            ("the sizes of the param_groups", str(sizes)),
            ("exchange", self.exchange),
            ("wire_dtype", str(self.wire_dtype)),
            ("the entries of the state", ", ".join(extras)),
        ]
        for name, content in extras.items():
            if not state.extras.can_change(name, content):
                facts.append((name, f"state with initial digest {content.digest():016x}"))
            elif content.tensors:
                digest = Content(content.tensors).digest()
                facts.append((name, f"state with tensors of the initial digest {digest:016x}"))
        return facts

    def settings(self, state: State) -> Facts:
        """What must be the same on all hosts, but can change when the run resumes."""
        clip_norm = self.clip_norm
        named = [("clip_norm", str(clip_norm if clip_norm is None else float(clip_norm)))]
        for index, optimizer in enumerate(self.optimizers):
            for number, group in enumerate(optimizer.param_groups):
                where = f"optimizer[{index}].param_groups[{number}]"
                named += [(f"{where}.{k}", _text(v)) for k, v in group.items() if "param" not in k]
        for name, content in state.extras.read().items():
            named.append((name, f"state with initial digest {content.digest():016x}"))
        if (reading := state.resume_points.reading) is not None and reading.mixtures:
            named.append((MIXTURE, reading.mixtures[-1][1]))
        return named + state.schedules.describe()


def _text(setting: object) -> str:
    """A tensor's names its GPU, which differs between the hosts of a machine."""
    return re.sub(r"device='cuda:\d+'", "device='cuda:0'", str(setting))
