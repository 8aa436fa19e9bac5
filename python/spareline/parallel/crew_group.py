"""The process group that FSDP2 holds for good, over a channel that changes with the crew."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._C._distributed_c10d import _create_work_from_future

from spareline.errors import refusal
from spareline.parallel.channel import Channel

# These write to their first argument, which holds nothing beforehand.
_FILLING = (
    "_allgather_base",
    "_reduce_scatter_base",
    "all_gather_single",
    "all_gather_single_coalesced",
    "all_to_all_single",
    "allgather",
    "allgather_into_tensor_coalesced",
    "alltoall",
    "alltoall_base",
    "gather",
    "reduce_scatter",
    "reduce_scatter_single",
    "reduce_scatter_single_coalesced",
    "reduce_scatter_tensor_coalesced",
    "scatter",
)
_IN_PLACE = ("allreduce", "allreduce_coalesced", "barrier", "broadcast", "reduce")


class CrewGroup(dist.ProcessGroup):
    """Never raises into a forward or backward pass because a mate was lost.

    Such an exception would surface in the user's loop and leave FSDP2 between states. Instead the
    pass runs to its end on zeros, and its gradient is thrown away. The healthy hosts of a broken
    group thus keep their process and their state.
    """

    def __init__(self, rank: int, size: int) -> None:
        super().__init__(rank, size)
        self.channel: Channel | None = None
        #: Set once the run is over, when nothing would throw a result of zeros away.
        self.finished = False
        self._forbidden = False
        self._name = ""

    @contextmanager
    def forbidden(self) -> Iterator[None]:
        """For applying a step, which a follower does without its crew."""
        self._forbidden = True
        yield
        self._forbidden = False

    def getBackendName(self) -> str:
        return "spareline"

    def _set_group_name(self, name: str) -> None:
        self._name = name

    def getGroupName(self) -> str:
        return self._name

    @property
    def group_name(self) -> Any:
        return self._name

    def pass_on(self, method: str, *args: Any, **kwargs: Any) -> dist.Work:
        if self._forbidden:
            raise refusal(
                f"the optimizer or on_step called the collective `{method}`",
                "use an optimizer that updates each element by itself, such as AdamW: "
                "the hosts of a broken group must apply steps without one another",
            )
        went_through = self.channel is not None and self.channel.run(
            lambda group: _wait(getattr(group, method)(*args, **kwargs))
        )
        if not went_through and self.finished:
            raise refusal(
                f"`{method}` failed, because this host's group was not whole when the run ended",
                "get the final weights with `spareline checkpoint export`",
            )
        if not went_through and method in _FILLING:
            _zero(args[0])
        future: torch.futures.Future[Any] = torch.futures.Future()
        future.set_result(args[0] if method != "barrier" else None)
        return _create_work_from_future(future)


def _wait(work: dist.Work | None) -> None:
    if work is not None:  # NCCL gives none for a collective that it queued on the current stream.
        work.wait()


def _zero(output: Tensor | list[Any]) -> None:
    if isinstance(output, Tensor):
        output.detach().zero_()
    else:
        for item in output:
            _zero(item)


def _passing_on(method: str) -> Callable[..., dist.Work]:
    return lambda self, *args, **kwargs: self.pass_on(method, *args, **kwargs)


for _method in _FILLING + _IN_PLACE:
    if hasattr(dist.ProcessGroup, _method):  # The names differ between versions of PyTorch.
        setattr(CrewGroup, _method, _passing_on(_method))
