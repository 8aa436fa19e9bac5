"""What is sent is what the loop left in `grad`, and what is applied is the sum over its count."""

from contextlib import nullcontext
from itertools import pairwise
from unittest.mock import Mock

import numpy as np
import pytest
import torch
from torch import nn

from conftest import NEEDS_GPU
from spareline._native import Bytes, Sum
from spareline.gradients import mirror, overlap, packing
from spareline.gradients.overlap import OverlappedGradients
from spareline.gradients.packing import CpuGradients, CudaGradients
from spareline.gradients.pool import Pool
from spareline.state.state import State

KINDS = {"cpu": CpuGradients, "cuda": CudaGradients, "fast_cuda": OverlappedGradients}
NO_GPU = " without a GPU"


def with_a_gpu_and_without(path: str) -> list:
    return [pytest.param(path, marks=NEEDS_GPU), path + NO_GPU]


class Loop:
    def __init__(self, path: str) -> None:
        device = "cpu" if path == "cpu" or path.endswith(NO_GPU) else "cuda"
        self.model = nn.Sequential(*(nn.Linear(200, 200) for _ in range(4))).to(device)
        self.last = self.model[-1].weight
        self.gradients = KINDS[path.removesuffix(NO_GPU)](State(self.model, [], {}))

    def backward(self, layers: int = 4) -> None:
        self.model[:layers](torch.randn(3, 200, device=self.last.device)).square().sum().backward()

    def collect(self, body):
        """Checks the bytes against the gradients as the body leaves them."""
        self.gradients.begin()
        body(self)
        parameters, layout = self.gradients.parameters, self.gradients.layout
        left = [torch.zeros_like(p) if p.grad is None else p.grad.clone() for p in parameters]
        flags = [p.grad is not None for p in parameters]
        gradient = self.gradients.collect(2.5)
        flat = torch.frombuffer(bytearray(gradient.data), dtype=torch.uint8)
        assert list(map(bits, layout.views(flat))) == list(map(bits, left))
        assert layout.notes(flat).tolist() == [*flags, 2.5]
        assert gradient.finite == all(each.isfinite().all() for each in left)
        return gradient


def bits(tensor: torch.Tensor) -> bytes:
    return tensor.cpu().numpy().tobytes()


@pytest.fixture(autouse=True)
def several_buckets_and_chunks(monkeypatch):
    monkeypatch.setattr(overlap, "_BUCKET_BYTES", 100_000)
    monkeypatch.setattr(mirror, "_CHUNK_BYTES", 50_000)


@pytest.fixture(
    params=["cpu", *with_a_gpu_and_without("cuda"), *with_a_gpu_and_without("fast_cuda")]
)
def path(request, monkeypatch) -> str:
    """Without a GPU the logic is the same, on a device that does all at once."""
    if request.param.endswith(NO_GPU):
        for name in ("Stream", "Event", "current_stream"):
            monkeypatch.setattr(torch.cuda, name, Mock())
        monkeypatch.setattr(torch.cuda, "stream", nullcontext)
        for module in (packing, mirror):
            monkeypatch.setattr(module, "Pool", lambda size_bytes, pinned: Pool(size_bytes))
    return request.param


SURPRISES = {
    "none": lambda loop: None,
    "another pass": Loop.backward,
    "a pass through half": lambda loop: loop.backward(2),
    "an edit that autograd does not count": lambda loop: loop.last.grad.data.mul_(0.5),
    "one bit": lambda loop: loop.last.grad.data.view(torch.int32)[7, 7].bitwise_xor_(1),
    "a NaN": lambda loop: loop.last.grad.data[7, 7].fill_(float("nan")),
    "an infinity": lambda loop: loop.last.grad.data[7, 7].fill_(float("-inf")),
    "another tensor": lambda loop: setattr(loop.last, "grad", torch.ones_like(loop.last)),
    "no gradient": lambda loop: setattr(loop.last, "grad", None),
}


@pytest.mark.parametrize("surprise", SURPRISES)
def test_whatever_follows_a_backward_pass_is_sent(path, surprise):
    loop = Loop(path)
    for _ in range(2):
        loop.collect(Loop.backward)
        loop.collect(lambda loop: (loop.backward(), SURPRISES[surprise](loop)))
    loop.collect(lambda loop: loop.backward(2))


@pytest.mark.parametrize("path", with_a_gpu_and_without("fast_cuda"), indirect=True)
@pytest.mark.parametrize("passes", [1, 3])
def test_a_steady_loop_copies_each_bucket_once_and_all_but_one_early(path, passes, monkeypatch):
    loop, copies, download = Loop(path), [], mirror.Mirror.download

    def body(loop: Loop) -> None:
        for _ in range(passes):
            loop.backward()
        copies.append("the passes end")

    loop.collect(body)
    copies.clear()
    monkeypatch.setattr(mirror.Mirror, "download", lambda *a: copies.append(a[1]) or download(*a))
    loop.collect(body)
    assert copies[-3:] == ["the passes end", 0, loop.gradients.layout.offsets[-1]]
    assert len(set(copies)) == len(copies) > 5


@NEEDS_GPU
@pytest.mark.parametrize("path", ["cuda", "fast_cuda"])
def test_a_copy_waits_for_a_device_that_lags(path):
    loop = Loop(path)
    loop.last.register_hook(lambda _: torch.cuda._sleep(100_000_000))
    for _ in range(3):
        loop.collect(Loop.backward)


@pytest.mark.parametrize("count", [1, 3, 7])
def test_the_average_is_exact_wherever_the_sum_comes_from(path, count):
    loop = Loop(path)
    layout = loop.gradients.layout

    def check(total: Sum, data: Bytes) -> None:
        expected = torch.from_numpy(np.frombuffer(data, np.float32) / np.float32(count))
        views = layout.views(expected.view(torch.uint8))
        with loop.gradients.averaged(total) as loss:
            assert [bits(p.grad) for p in layout.parameters] == list(map(bits, views))
            assert loss == expected[-1]
            loop.last.grad.zero_()  # As clipping changes it.

    def in_blocks(data: Bytes, copy: bool) -> Sum:
        edges = pairwise([0, 4, 70_000, 70_004, 333_332, layout.size_bytes])
        blocks = [memoryview(data)[start:stop] for start, stop in edges]
        return Sum([Bytes(bytes(block) if copy else block) for block in blocks], count)

    older = loop.collect(lambda loop: (loop.backward(), loop.last.grad.mul_(1e-40))).data
    newer = loop.collect(Loop.backward).data
    assert in_blocks(newer, copy=False).is_view_of(newer)
    assert not in_blocks(newer, copy=True).is_view_of(newer)
    for data, copy in [(newer, False), (newer, False), (older, False), (newer, True)]:
        check(in_blocks(data, copy), data)
    loop.collect(Loop.backward)
    check(in_blocks(older, copy=False), older)
