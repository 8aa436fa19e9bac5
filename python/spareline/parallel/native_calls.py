"""What Spareline sees of the collectives on PyTorch's own process groups.

Two hooks on each group do for a native collective what `Router.call` does for a proxy's, in a few
microseconds. They show it to the checks, let the lane launch the buckets that are due before it,
and tell the failure detector whether this rank waits. They never abort or delay a collective.
"""

import atexit
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from hashlib import blake2b
from typing import Any

import torch
import torch.distributed as dist

from spareline._native import Host
from spareline.heuristics import Check
from spareline.parallel.backends import Backends
from spareline.parallel.native_waits import Mark, NativeWaits
from spareline.parallel.process_group import (
    METHODS,
    Call,
    Flow,
    GuardedWork,
    Subgroup,
    native_subgroups,
    tensors_in,
)
from spareline.parallel.router import Router
from spareline.pytorch import cuda_graphs, torch_compat
from spareline.pytorch.cuda_graphs import Capture, graphs

_HOOK_ID = 0x5BA7E11E
_FLOWS = {name.strip("_").upper(): flow for name, flow in METHODS.items()}


class NativeCalls:
    """Watches every process group that torch.distributed creates from now on."""

    def __init__(self, host: Host, router: Router, check_call: Callable[[str], None]) -> None:
        """`check_call` gets the name of each call among several ranks, and may refuse it."""
        self._router, self._check_call = router, check_call
        #: The ranks' balances add up to zero if each call of one has been matched by the others.
        self.balance = 0
        self.waits = NativeWaits(host, router.gpu, lambda: router.is_in_task)
        #: Where the stream was when the open batch began.
        self._batch_mark: Mark = None
        self._is_launching = self._is_in_batch = False
        torch_compat.after_new_groups(self._watch)
        torch_compat.wrap_group_methods(torch_compat.START_BATCH, self._starting_batch)
        torch_compat.wrap_group_methods(torch_compat.END_BATCH, self._ending_batch)
        torch_compat.wrap_group_methods("allreduce allreduce_coalesced reduce", self._reducing)
        atexit.register(self._unhook)
        cuda_graphs.watch()

    def may_have_failed(self) -> bool:
        """Whether the latest call has raised. A `for` loop hides that from its iterator."""
        return self._is_launching or self.waits.has_gloo_failed()

    def _watch(self, group: dist.ProcessGroup, backend: str, ranks: tuple[int, ...]) -> None:
        subgroup = Subgroup(group.group_name, ranks, group.rank(), Backends.named(backend))
        native_subgroups[group] = subgroup
        router, backends, is_alone = self._router, subgroup.backends, len(ranks) == 1
        uses_nccl, uses_gloo, weights = backends.uses_nccl, backends.uses_gloo, _Weights(subgroup)
        on_nccl = is_followed = False
        mark: Mark = None

        def before(call: Any) -> None:
            nonlocal on_nccl, is_followed, mark
            name, flow = _kind_of(call.name)
            is_followed = False
            if flow is None:
                return
            if router.observer is not None:
                router.observer(_as_call(subgroup, name, flow, call))
            if graphs.capture is not None and torch.cuda.is_current_stream_capturing():
                self._note_captured(graphs.capture, name, is_alone=is_alone)
            if is_alone:
                return
            self._check_call(name)
            router.calls += 1
            self.balance += weights.of(flow, call.root)
            on_nccl = uses_nccl and (not uses_gloo or _is_on_gpu(call))
            # A graph's replays pass no hook, so nothing of the lane's may become a part of one.
            if on_nccl and (self._is_in_batch or torch.cuda.is_current_stream_capturing()):
                return
            if on_nccl:
                router.before_launch()
                mark = self.waits.mark()
            is_followed = self._is_launching = True

        def after(call: Any) -> None:
            self._is_launching = False
            if is_followed and on_nccl:
                self.waits.follow_on_gpu(subgroup.name, mark, call.work)
            elif is_followed:
                self.waits.follow_on_cpu(subgroup.name, _kind_of(call.name)[0], call.work)

        group.register_pre_hook(_HOOK_ID, before)
        group.register_post_hook(_HOOK_ID, after)

    def _note_captured(self, capture: Capture, name: str, *, is_alone: bool) -> None:
        if not graphs.may_capture:
            Check.COLLECTIVES.refuse(
                f"a CUDA graph is capturing the collective `{name}`, which the warm-up's checks "
                "have yet to see",
                cuda_graphs.WAIT_FOR_CHECKS,
            )
        if not is_alone:
            capture.around_replay[self] = self._replaying

    @contextmanager
    def _replaying(self) -> Iterator[None]:
        """To the lane, a graph with collectives is one launch."""
        self._check_call("replay of a CUDA graph")
        self._router.calls += 1
        self._router.before_launch()
        yield

    def _starting_batch(self, _: str, start: Callable[..., Any]) -> Callable[..., Any]:
        """A batch is one launch, and no bucket can leave while it is open."""

        def start_batch(group: dist.ProcessGroup, device: torch.device) -> None:
            if _launches_on_nccl(native_subgroups.get(group), device):
                self._router.before_launch()
                self._is_in_batch, self._batch_mark = True, self.waits.mark()
            start(group, device)

        return start_batch

    def _ending_batch(self, _: str, end: Callable[..., Any]) -> Callable[..., Any]:
        def end_batch(group: dist.ProcessGroup, device: torch.device) -> Any:
            is_followed = group in native_subgroups and self._is_in_batch
            self._is_in_batch &= not is_followed
            work = end(group, device)
            if is_followed:
                self.waits.follow_on_gpu(group.group_name, self._batch_mark, work)
            return work

        return end_batch

    def _reducing(self, method: str, reduce: Callable[..., Any]) -> Callable[..., Any]:
        """A sum of gradients is no edit of them. No hook shows whether a reduction is a sum."""

        def reducing(group: dist.ProcessGroup, *args: Any, **kwargs: Any) -> Any:
            subgroup = native_subgroups.get(group)
            if subgroup is None or not self._router.are_gradients(list(tensors_in(args[:1]))):
                return reduce(group, *args, **kwargs)
            call = Call(subgroup, method, Flow.REDUCE, args, kwargs)
            if not call.sums_in_place:
                return reduce(group, *args, **kwargs)
            on_done = self._router.before_sum(call.outputs())
            # NCCL gives no work for a collective that it queued on the current stream.
            if (work := reduce(group, *args, **kwargs)) is None:
                on_done()
                return None
            return GuardedWork(work, lambda timeout: (work.wait(timeout), on_done())[0])

        return reducing

    def _unhook(self) -> None:
        """PyTorch would free the hooks when the interpreter has gone."""
        for group in list(native_subgroups):
            group.unregister_pre_hook(_HOOK_ID)
            group.unregister_post_hook(_HOOK_ID)


class _Weights:
    """What a call adds to this rank's balance. The other ranks' parts in it take that off again."""

    def __init__(self, subgroup: Subgroup) -> None:
        def of_rank(rank: int) -> int:
            return int.from_bytes(blake2b(f"{subgroup.name}/{rank}".encode()).digest()[:8])

        self._rank, self._of_ranks = subgroup.rank, [*map(of_rank, range(len(subgroup.ranks)))]
        self._of_collective = self._of_ranks[self._rank] - sum(self._of_ranks) * (self._rank == 0)

    def of(self, flow: Flow, peer: int) -> int:
        if flow is Flow.SEND:
            return self._of_ranks[peer]
        return -self._of_ranks[self._rank] if flow is Flow.RECEIVE else self._of_collective


@cache
def _kind_of(operation: Any) -> tuple[str, Flow | None]:
    """What only makes or changes a group has no flow."""
    return operation.name.lower(), _FLOWS.get(operation.name)


def _as_call(subgroup: Subgroup, name: str, flow: Flow, call: Any) -> Call:
    inputs, outputs = call.input_tensors, call.output_tensors
    args = (outputs, inputs) if flow is Flow.FILL else (inputs or outputs, call.root)
    return Call(subgroup, name, flow, args, {})


def _is_on_gpu(call: Any) -> bool:
    if tensors := call.input_tensors or call.output_tensors:
        return bool(tensors[0].is_cuda)
    return call.device is not None and call.device.type == "cuda"


def _launches_on_nccl(subgroup: Subgroup | None, device: torch.device) -> bool:
    if subgroup is None or len(subgroup.ranks) == 1 or not subgroup.backends.uses_nccl:
        return False
    return device.type == "cuda" and not torch.cuda.is_current_stream_capturing()
