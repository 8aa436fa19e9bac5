"""The process group that a script would have under DDP, for one warm-up pass that is thrown away.

Scripts skip their collectives if torch.distributed is not initialized or has one rank, and both
hold for a model that is not sharded. Inside `fake_process_group` they make those calls. Nothing is
sent: each call is answered as if all ranks had passed the same values.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from copy import deepcopy
from datetime import timedelta
from typing import Any
from unittest.mock import patch

import torch
import torch.distributed as dist

from spareline.parallel.process_group import METHODS, Flow, tensors_in
from spareline.pytorch import torch_compat


@contextmanager
def fake_process_group(size: int) -> Iterator[None]:
    """Makes this process rank 0 of `size` in the default process group."""
    group = _IdenticalRanks(0, size, {"cpu": "gloo"}, timedelta.max)
    gathers = patch.multiple(
        dist, all_gather_object=_all_gather_object, gather_object=_gather_object
    )
    with torch_compat.as_default_group(group), gathers:
        yield


def _all_gather_object(object_list: list[Any], obj: Any, *_: Any, **__: Any) -> None:
    """PyTorch's would raise if the script has made the list for the one rank that it knew of."""
    object_list[:] = [deepcopy(obj) for _ in object_list]


def _gather_object(obj: Any, object_gather_list: list[Any], *_: Any, **__: Any) -> None:
    _all_gather_object(object_gather_list, obj)


class _IdenticalRanks(torch_compat.ProcessGroup):
    def getBackendName(self) -> str:
        return "gloo"


def _answering(flow: Flow) -> Callable[..., dist.Work]:
    def answer(group: _IdenticalRanks, *args: Any, **kwargs: Any) -> dist.Work:
        outputs = [each.data for each in tensors_in(args[:1])]
        if flow is Flow.FILL:
            sent = torch.cat([each.data.flatten() for each in tensors_in(args[1])])
            for output in outputs:
                copies = -(-output.numel() // max(1, len(sent)))
                output.copy_(sent.repeat(copies)[: output.numel()].view(output.shape))
        elif flow is Flow.RECEIVE:
            for output in outputs:
                output.fill_(1)
        operation = getattr([None, *args, *kwargs.values()][-1], "reduceOp", None)
        if operation is not None and operation.op == dist.ReduceOp.SUM:
            for output in outputs:
                if output.dtype != torch.bool:
                    output.mul_(group.size())
        return torch_compat.finished_work(outputs)

    return answer


for _method, _flow in METHODS.items():
    setattr(_IdenticalRanks, _method, _answering(_flow))
