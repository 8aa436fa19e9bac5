"""PyTorch's fused Adam and AdamW on a GPU, in one pass that also clips and takes both digests."""

from collections.abc import Mapping, Sequence
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from torch import Tensor, optim
from torch.optim import Optimizer

from spareline.encoding.tensors import have_same_bytes, to_device
from spareline.fused import can_use
from spareline.fused.tiles import cut
from spareline.pytorch import torch_compat
from spareline.state import digest

#: A parameter's name and local tensor, and the same for its two moments and its count of steps.
Member = Sequence[tuple[str, Tensor]]


def is_used(optimizers: Sequence[Optimizer], device: torch.device) -> bool:
    """With the optimizers' present settings."""
    are_adams = all(type(each) in (optim.Adam, optim.AdamW) for each in optimizers)
    groups = (group for each in optimizers for group in each.param_groups)
    return are_adams and all(map(_is_usual, groups)) and can_use(agrees, device)


class FusedAdam:
    """For the parameters of one group. `members` has them by the numbers of their gradients."""

    def __init__(self, members: Mapping[int, Member], device: torch.device) -> None:
        self._members, self._device = members, device
        lengths = [each[0][1].numel() for each in members.values()]
        tiles = np.stack(cut([*accumulate(lengths, initial=0)][:-1], lengths), axis=1)
        self._tiles = to_device(torch.from_numpy(tiles), device, torch.int64)
        #: What `_table`, `_flags` and `_betas` were made from.
        self._made_from: dict[str, object] = {}

    def step(
        self,
        group: Mapping[str, Any],
        gradients: Sequence[Tensor],
        flags: Sequence[float],
        factor: Tensor,
        digests: Tensor,
    ) -> None:
        """Adds to the `digests` of all before, of the weights after, and of the moments after.

        The gradients are views of one buffer, and are only read.
        """
        from spareline.fused.kernels import count_steps, step_adam

        device = self._device
        if self._is_new("buffer", gradients[0].untyped_storage().data_ptr()):
            rows = [_row(each, gradients[number]) for number, each in self._members.items()]
            table = torch.from_numpy(np.array(rows, np.uint64).view(np.int64))
            self._table = to_device(table, device, torch.int64)
        if self._is_new("flags", flags):
            self._flags = to_device([flags[it] != 0 for it in self._members], device, torch.int32)
        if self._is_new("betas", tuple(group["betas"])):
            self._betas = to_device(group["betas"], device)
        counts = torch.empty(len(self._members), 1, dtype=torch.float32, device=device)
        numbers = group["lr"], *group["betas"], group["weight_decay"], group["eps"]
        settings = *np.array(numbers, np.float32).tolist(), int(group["decoupled_weight_decay"])
        with torch.cuda.device(device):
            count_steps[(len(counts),)](
                self._table, self._flags, counts, digests, num_warps=1, enable_fp_fusion=False
            )
            # Triton's library may round a power otherwise than the one that PyTorch was built with.
            powers = torch.pow(self._betas, counts)
            if len(self._tiles):
                tensors = self._tiles, self._table, self._flags, powers, factor, digests
                step_adam[(len(self._tiles),)](
                    *tensors, *settings, num_warps=8, enable_fp_fusion=False
                )

    def _is_new(self, name: str, value: object) -> bool:
        is_new, self._made_from[name] = self._made_from.get(name) != value, value
        return is_new


def agrees(device: torch.device) -> bool:
    """Whether the kernel gives a sample the bits that PyTorch's does, and the right digests."""
    return all(
        _agrees_on({"decoupled_weight_decay": is_decoupled, "weight_decay": decay}, device)
        for is_decoupled, decay in ((True, 0.1), (False, 0.013), (True, 0))
    )


def sample(device: torch.device) -> tuple[dict[int, Member], list[Tensor]]:
    """Made-up members and their gradients, with zeros and subnormal numbers among them."""
    sizes, random = [*range(1, 40), 70_003], np.random.default_rng(0)
    shape = 4, sum(sizes)
    # A large weight would hide the last bits of its change, and a small one those of its decay.
    values = random.normal(size=shape) * 10 ** random.uniform(-3, 0, shape)
    values[1:] *= 10 ** random.uniform(-22, 2, shape[1])
    values[0, ::2], values[2] = 0, values[2] ** 2
    values[1, ::3] *= 0
    values[3, ::5] *= 0
    *rows, gradients = (row.split(sizes) for row in torch.from_numpy(values).float().to(device))
    counts = torch.from_numpy(np.floor(1.4 ** np.arange(len(sizes))) - 1).float().to(device)
    members: dict[int, Member] = {
        number: [(f"{number}.{place}", it) for place, it in enumerate(tensors)]
        for number, tensors in enumerate(zip(*rows, counts, strict=True))
    }
    return members, list(gradients)


def _agrees_on(decay: dict[str, Any], device: torch.device) -> bool:
    group = {"lr": 3e-3, "betas": (0.9, 0.97), "eps": 1e-8, "amsgrad": False, "maximize": False}
    group |= decay
    (ours, gradients), (theirs, scaled) = sample(device), sample(device)
    named = dict(each for member in ours.values() for each in member)
    before, digests = digest.of_tensors(named), torch.zeros(3, dtype=torch.int64, device=device)
    factor = to_device(0.37, device)
    FusedAdam(ours, device).step(group, gradients, [1] * len(ours), factor, digests)
    torch_compat.foreach_mul_(scaled, float(factor))
    weights, means, squares, counts = ([it[at][1] for it in theirs.values()] for at in range(4))
    torch_compat.fused_adam_([weights, scaled, means, squares, [], counts], group)
    expected = (it for member in theirs.values() for _, it in member)
    found = [it % digest.MODULUS for it in (int(digests[0]), int(digests[1:].sum()))]
    is_same = all(map(have_same_bytes, named.values(), expected))
    return is_same and found == [before, digest.of_tensors(named)]


def _row(member: Member, gradient: Tensor) -> list[int]:
    keys = (digest.key_and_word_bytes(name, torch.float32)[0] for name, _ in member)
    return [*(it.data_ptr() for _, it in member), *keys, gradient.data_ptr()]


def _is_usual(group: Mapping[str, Any]) -> bool:
    numbers = group["lr"], *group["betas"], group["eps"], group["weight_decay"]
    has_numbers = set(map(type, numbers)) <= {int, float, np.float64}
    return has_numbers and bool(group["fused"]) and not (group["amsgrad"] or group["maximize"])
