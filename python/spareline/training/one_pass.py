"""Adam and AdamW on a CPU, in one native pass that also clips and takes both digests.

Other hosts may apply the same step with `optimizer.step()`, so the pass must give its very bits.
Those depend on how PyTorch was compiled. So before each update both step a sample with the settings
of that update, and the pass is used only if they agree.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import Tensor, optim
from torch.optim import Optimizer

from spareline import _native
from spareline.encoding.tensors import memory
from spareline.layout import local
from spareline.pytorch import torch_compat
from spareline.state.digest import key_and_word_bytes

_ENTRIES = "exp_avg", "exp_avg_sq", "step"
# PyTorch's kernels may round otherwise at the end of a tensor, and of each thread's share of it.
_FIRST_SAMPLE = (*range(1, 64), 100_003)
_LATER_SAMPLE = (1024,)

#: Steps these parameters, which have a `grad`, on these states and with PyTorch's own code.
TorchsStep = Callable[[dict[Tensor, dict[str, Tensor]]], None]


def tensors_for(
    optimizer: Optimizer, parameter: Tensor, held: Mapping[str, Tensor]
) -> list[Tensor] | None:
    """The parameter and its state in the order of the pass, if that can step them."""
    if type(optimizer) not in (optim.Adam, optim.AdamW) or held.keys() != set(_ENTRIES):
        return None
    tensors, shape = [parameter, *(held[key] for key in _ENTRIES)], local(parameter).shape
    forms = [(it.device, it.dtype, it.shape) for it in map(local, tensors)]
    is_usual = forms == [(parameter.device, torch.float32, it) for it in (shape, shape, shape, ())]
    return tensors if is_usual else None


class OnePass:
    """For some parameters of one group. `members` has their `tensors_for`, by their gradients."""

    def __init__(self, members: Mapping[int, Sequence[tuple[str, Tensor]]]) -> None:
        self._numbers, self._native = list(members), _bind(members.values())
        self._counts = [memory(local(each[-1][1])).view(np.float32) for each in members.values()]
        self._sample = _Sample(_LATER_SAMPLE)
        self._agreed_on: object = None

    def agrees(self, group: Mapping[str, Any], torchs_step: TorchsStep) -> bool:
        """Whether the next step would give the bits of PyTorch's."""
        numbers = [group["lr"], *group["betas"], group["eps"], group["weight_decay"]]
        if not set(map(type, numbers)) <= {int, float, np.float64} or group["amsgrad"]:
            return False
        count = float(np.concatenate(self._counts).max())
        switches = [it for it in group.values() if it is None or isinstance(it, int)]
        if (now := (count, numbers, switches)) != self._agreed_on:
            sample = _Sample(_FIRST_SAMPLE) if self._agreed_on is None else self._sample
            # A damaged count is for the digest to report.
            if not (count >= 0 and sample.agrees(group, count, torchs_step)):
                return False
            self._agreed_on = now
        return True

    def step(
        self,
        group: Mapping[str, Any],
        gradients: Sequence[Tensor],
        flags: Sequence[float],
        factor: Tensor | None,
    ) -> list[int]:
        """Returns the `Digests` of its tensors."""
        addresses = [gradients[it].data_ptr() if flags[it] else None for it in self._numbers]
        scale = 1.0 if factor is None else float(factor)
        return self._native.step(group, addresses, scale, torch.get_num_threads())


class _Sample:
    """Made-up parameters of these sizes, once for the pass and once for PyTorch."""

    def __init__(self, sizes: Sequence[int]) -> None:
        random, shape = np.random.default_rng(0), (4, sum(sizes))
        # A large weight would hide the last bits of its change, and a small one those of its decay.
        values = random.normal(size=shape) * 10 ** random.uniform(-3, 0, shape)
        values[1:] *= 10 ** random.uniform(-9, 2, shape[1])
        values[0, ::2], values[2] = 0, values[2] ** 2
        values[1, ::3] *= 0  # Zeros keep their signs, which a digest sees.
        values[3, ::5] *= 0
        self._first = values.astype(np.float32)
        self._values = np.stack([self._first] * 2)
        self._counts = np.zeros((2, len(sizes)), np.float32)
        with torch.inference_mode(False):
            ours, theirs = (
                list(zip(*(row.split(list(sizes)) for row in rows), counts.unbind(), strict=True))
                for rows, counts in zip(*map(torch.from_numpy, self._arrays), strict=True)
            )
        self._native = _bind([("", it) for it in (*each[:3], each[4])] for each in ours)
        self._addresses = [each[3].data_ptr() for each in ours]
        self._states: dict[Tensor, dict[str, Tensor]] = {}
        for weights, mean, square, gradient, count in theirs:
            weights.grad = gradient
            self._states[weights] = dict(zip(_ENTRIES, (mean, square, count), strict=True))

    @property
    def _arrays(self) -> tuple[np.ndarray, np.ndarray]:
        return self._values, self._counts

    def agrees(self, group: Mapping[str, Any], count: float, torchs_step: TorchsStep) -> bool:
        self._values[:], self._counts[:] = self._first, count
        self._native.step(group, self._addresses, 1.0, 1)
        torchs_step(self._states)
        return all(each[0].tobytes() == each[1].tobytes() for each in self._arrays)


def _bind(members: Iterable[Sequence[tuple[str, Tensor]]]) -> _native.Adam:
    keyed = [
        [(key_and_word_bytes(name, it.dtype)[0], memory(local(it).detach())) for name, it in each]
        for each in members
    ]
    return _native.Adam(keyed, torch_compat.mkl_square_roots())
