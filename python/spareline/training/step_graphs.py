"""Makes the CUDA graphs of `Run(graphed_update=True)`, which run only after a step's commit.

A graph knows its tensors by their addresses, and has every other value of the optimizer's built in.
A resync gives the state other memory, and successive steps may have their sums in other buffers.
So each graph is kept under a description of those inputs, and is replayed only if that still holds:

    inputs seen for the first time  ─► the step runs without a graph, and makes any state it lacks
    inputs that a step has left so  ─► capture and replay
    inputs of a graph               ─► replay

All three launch the same kernels, so hosts that capture in different steps get the same bits.
A step that changes the description does something in Python, and so is never captured.
"""

import logging
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.optim import Optimizer

from spareline.encoding.tensors import memory_places
from spareline.errors import refusal
from spareline.layout import local_pieces
from spareline.pytorch import torch_compat
from spareline.state.optimizers import tensors_in
from spareline.training.graphed_update import inputs_of

#: How many descriptions are kept, with a graph or without.
_KEPT = 8
_MISSES_TO_WARN = 4 * _KEPT

_log = logging.getLogger(__name__)


class StepGraphs:
    """Those of one optimizer. Its hooks stay outside them, and so run in every step."""

    def __init__(self, optimizer: Optimizer, device: torch.device) -> None:
        self._optimizer, self._stream = optimizer, torch.cuda.Stream(device)
        self._with_hooks = Optimizer.profile_hook_step(self._step)
        #: The one that was used last comes last.
        self._seen: list[tuple[object, torch.cuda.CUDAGraph | None]] = []
        self._misses = 0

    def step(self) -> None:
        torch_compat.note_step(self._optimizer)
        self._with_hooks(self._optimizer)

    @torch.no_grad()
    def _step(self, optimizer: Optimizer) -> None:
        inputs = _describe(optimizer)
        place = next((at for at, (it, _) in enumerate(self._seen) if it == inputs), None)
        if place is None:
            self._launch()
            if _describe(optimizer) == inputs:
                self._seen = [*self._seen, (inputs, None)][-_KEPT:]
            return self._note_miss()
        graph, self._misses = self._seen.pop(place)[1] or self._capture(), 0
        self._seen.append((inputs, graph))
        graph.replay()
        # A cache of the weights in another type may go by this count.
        weights = [it for group in optimizer.param_groups for it in group["params"]]
        torch.autograd.graph.increment_version([*weights, *local_pieces(weights)])

    def _launch(self) -> None:
        step: Any = type(self._optimizer).step
        while getattr(step, "__code__", None) is self._with_hooks.__code__:
            step = step.__wrapped__
        step(self._optimizer)

    def _capture(self) -> torch.cuda.CUDAGraph:
        """`torch.cuda.graph` would also wait for the GPU, and empty the allocator's cache."""
        graph = torch.cuda.CUDAGraph()
        pool = next((it.pool() for _, it in self._seen if it is not None), None)
        with torch.cuda.stream(self._stream):
            graph.capture_begin(pool, capture_error_mode="thread_local")
            try:
                self._launch()
            finally:
                graph.capture_end()
        return graph

    def _note_miss(self) -> None:
        self._misses += 1
        if self._misses == _MISSES_TO_WARN:
            _log.warning(
                "%s steps without a CUDA graph, because its settings or its tensors change in each "
                "step; make a value that follows a schedule a tensor on the GPU",
                type(self._optimizer).__name__,
            )


def graphs_for(
    optimizers: Sequence[Optimizer], device: torch.device
) -> dict[Optimizer, StepGraphs]:
    """The other optimizers step as usual."""
    able = [each for each in optimizers if _is_capturable(each)]
    if device.type != "cuda" or (optimizers and not able):
        raise refusal(
            "the update is to be a CUDA graph, but no optimizer is capturable and on a GPU",
            "build the optimizer with capturable=True, and pass it without a wrapper",
        )
    return {each: StepGraphs(each, device) for each in able}


def _is_capturable(optimizer: Any) -> bool:
    """Transformer Engine and Apex keep that flag outside the groups."""
    default = getattr(optimizer, "capturable", False)
    says_so = all(group.get("capturable", default) for group in optimizer.param_groups)
    is_plain = torch_compat.takes_step_hooks(optimizer) and torch_compat.has_class_step(optimizer)
    return says_so and is_plain


def _describe(optimizer: Optimizer) -> object:
    own = {k: it for k, it in vars(optimizer).items() if isinstance(it, int | float | str | Tensor)}
    inputs = dict(
        leaf for it in (*inputs_of(optimizer).items(), *own.items()) for leaf in _leaves(*it)
    )
    # The value of a tensor on the CPU is built in, as a number is.
    tensors = {k: it for k, it in inputs.items() if isinstance(it, Tensor) and not it.is_cpu}
    values = {k: _value_of(it) for k, it in inputs.items() if k not in tensors}
    weights = [it for group in optimizer.param_groups for it in group["params"]]
    return values, list(tensors), memory_places(local_pieces([*weights, *tensors.values()]))


def _leaves(key: object, value: Any) -> Iterator[tuple[object, object]]:
    """`betas` may be a pair of tensors."""
    if isinstance(value, Tensor) or next(tensors_in(value), None) is None:
        yield key, value
    else:
        for place, it in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _leaves((key, place), it)


def _value_of(setting: object) -> str:
    return repr(setting.tolist() if isinstance(setting, Tensor) else setting)
