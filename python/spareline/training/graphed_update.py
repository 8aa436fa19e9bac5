"""Keeps a CUDA graph valid that an optimizer has captured inside its own `step`.

The graph knows the gradients, the optimizer's state and the rates by their addresses. In plain
PyTorch those never change, but here a resync or a rewind may give them other memory. So before each
replay, whatever has moved is put back.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial

from torch import Tensor
from torch.optim import Optimizer

from spareline.encoding.tensors import with_own_storage
from spareline.errors import refusal
from spareline.layout import local, local_piece
from spareline.pytorch.cuda_graphs import Capture, graphs
from spareline.pytorch.torch_compat import gradient_of

_GRAD = "grad"

#: By the number of the group, the place of the parameter in it or else -1, and the name.
_Inputs = dict[tuple[int, int, str], object]


@contextmanager
def watching_captures(optimizer: Optimizer) -> Iterator[None]:
    """For one call of its `step`."""

    def begin(capture: Capture) -> None:
        inputs = inputs_of(optimizer)
        tensors = {k: local(it) for k, it in inputs.items() if isinstance(it, Tensor)}
        kept = {k: with_own_storage(it) for k, it in tensors.items()}
        capture.around_replay[optimizer] = partial(_replaying, optimizer, inputs | kept)

    graphs.watchers.append(begin)
    try:
        yield
    finally:
        graphs.watchers.remove(begin)


@contextmanager
def _replaying(optimizer: Optimizer, captured: _Inputs) -> Iterator[None]:
    inputs = inputs_of(optimizer)
    for key in sorted(inputs.keys() | captured.keys()):
        now, kept = inputs.get(key), captured.get(key)
        if isinstance(now, Tensor) and isinstance(kept, Tensor):
            if kept.is_cuda and local(now).data_ptr() != kept.data_ptr():
                kept.copy_(local(now))
                if key[2] != _GRAD:
                    local_piece(now).data = kept
        elif isinstance(now, Tensor) or isinstance(kept, Tensor) or now != kept:
            raise refusal(
                f"`{key[2]}` has changed since the optimizer captured its CUDA graph, so a host "
                "that captures at another step would get other weights",
                "capture once the optimizer has its state, give every parameter a gradient in "
                "every step, and make a rate that follows a schedule a tensor on the GPU",
            )
    yield


def inputs_of(optimizer: Optimizer) -> _Inputs:
    """All that a step reads, apart from the weights."""
    inputs: _Inputs = {}
    for number, group in enumerate(optimizer.param_groups):
        inputs |= {(number, -1, k): it for k, it in group.items() if k != "params"}
        for place, parameter in enumerate(group["params"]):
            held = {**optimizer.state.get(parameter, {}), _GRAD: gradient_of(parameter)}
            inputs |= {(number, place, str(k)): it for k, it in held.items()}
    return inputs
