"""Counts the bytes that a GPU's operators, and the digests' kernel, read and write."""

from contextlib import nullcontext

import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from spareline.pytorch import torch_compat
from spareline.state import device_digest


def size_of(values: object) -> int:
    tensors = [each for each in tree_leaves(values) if isinstance(each, torch.Tensor)]
    return sum(each.nbytes for each in tensors if each.is_cuda)


class Meter(TorchDispatchMode):
    """Each input is read once and each output written once. A sum in a wider type copies first.

    `_foreach_norm` does not, since it has a kernel that reads float32 and adds in float64.
    """

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        super().__init__()
        self.moved_bytes = self.calls = 0
        make_tiles, add_tiles = device_digest._tiles, device_digest._add_tiles

        def measured_tiles(keys, words, *args):
            (tiles := make_tiles(keys, words, *args)).covered_bytes = size_of(list(words))
            return tiles

        def counted_launch(tiles, *args) -> None:
            self.moved_bytes += tiles.covered_bytes
            add_tiles(tiles, *args)

        device_digest._has_kernel(torch.device("cuda", 0))
        monkeypatch.setattr(device_digest, "_tiles", measured_tiles)
        monkeypatch.setattr(device_digest, "_add_tiles", counted_launch)
        for name in "outside_modes", "without_dispatch_modes":
            monkeypatch.setattr(torch_compat, name, nullcontext)

    def __torch_dispatch__(self, operator, _, arguments=(), options=None):
        result, name = operator(*arguments, **options or {}), operator.overloadpacket.__name__
        if not operator.is_view and "empty" not in name and name not in ("set_", "record_stream"):
            read = arguments[1:] if "copy_" in name or name.startswith("new_") else arguments
            written = arguments[0] if name.endswith("_") else result
            self.moved_bytes += size_of(read) + size_of(written)
            self.calls += 1
            dtype = (options or {}).get("dtype")
            if "sum" in name and dtype not in (None, arguments[0].dtype):
                self.moved_bytes += 2 * dtype.itemsize * arguments[0].numel()
        return result
