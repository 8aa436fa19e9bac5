"""Finds code that clips gradients, or adds noise to them, between `backward` and `run.step`.

Under DistributedDataParallel such code sees the averaged gradient, but here it sees one group's.
To scale or mask before averaging gives the same result. To clip or to add noise does not.

The warm-up pass is thrown away, so its gradients can be used as a test. Each is made very large as
soon as it has been accumulated, and one element is set to zero. Scaling and masking leave it large
or zero. Any kind of clipping makes it small, even if real gradients would not reach the limit yet,
and noise shows in the element that was zero. It does not matter how the loop writes to `grad`.
"""

import math
from collections.abc import Mapping
from functools import partial

import numpy as np
import torch
from torch import Tensor, nn

from spareline.errors import refusal
from spareline.tensors import local

# The sum of the squares of a whole model's gradient stays finite in float32.
_LARGE = 2.0**40
# Limits for clipping are below this. A gradient that is divided by a count of tokens stays above.
_SMALL = 2.0**8
_TINY = torch.finfo(torch.float32).tiny
_REMEDY = (
    "pass Run(clip_norm=...), or move that code into optimizer.register_step_pre_hook, which sees "
    "the average; if each group should edit its own gradient, skip it when run.is_warmup_pass"
)


class GradientEdits:
    """Tests one warm-up pass."""

    def __init__(self, parameters: Mapping[str, nn.Parameter], device: torch.device) -> None:
        self._device = device
        self._enlarged: dict[str, nn.Parameter] = {}
        self._generators = self._read_generators()
        self._hooks = [
            parameter.register_post_accumulate_grad_hook(partial(self._enlarge, name))
            for name, parameter in parameters.items()
            if parameter.requires_grad
        ]

    def check(self) -> None:
        """Call this when the loop's body has ended. It leaves the gradients at a usual size."""
        has_drawn = self._read_generators() != self._generators
        for name, parameter in self._enlarged.items():
            if (values := _values(parameter)) is None:
                continue
            if has_drawn and 0 < float(_first(values).abs()) < _SMALL:
                raise _refuse(f"adds noise to the gradient of `{name}`")
            if 0 < float(values.abs().max()) < _SMALL:
                raise _refuse(f"clips or normalizes the gradient of `{name}`")
            values.mul_(2.0**-7 / _LARGE)

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    def _enlarge(self, name: str, parameter: nn.Parameter) -> None:
        self._generators = self._read_generators()
        self._enlarged.pop(name, None)
        if (values := _values(parameter)) is None:
            return
        if values.numel() > 1:
            _first(values).zero_()
        if _TINY < (largest := float(values.abs().max())) < math.inf:
            # A power of two keeps the digits, by which the ranks' gradients are compared later.
            values.div_(2.0 ** (math.frexp(largest)[1] - 1)).mul_(_LARGE)
            self._enlarged[name] = parameter

    def _read_generators(self) -> list[bytes]:
        states = [torch.get_rng_state()]
        if self._device.type == "cuda":
            states.append(torch.cuda.get_rng_state(self._device))
        _, keys, position, *_ = np.random.get_state()
        return [np.asarray(each).tobytes() for each in (keys, position, *map(Tensor.numpy, states))]


def _values(parameter: nn.Parameter) -> Tensor | None:
    """This rank's part of the gradient, unless it cannot be made large."""
    gradient = parameter.grad
    if gradient is None or gradient.layout != torch.strided or gradient.requires_grad:
        return None
    values = local(gradient)
    return values if values.numel() and values.dtype != torch.float16 else None


def _first(values: Tensor) -> Tensor:
    return values[(0,) * values.dim()]


def _refuse(what: str) -> Exception:
    return refusal(
        f"the loop {what} before the groups' gradients are averaged, whereas under "
        "DistributedDataParallel it would change the average",
        _REMEDY,
    )
