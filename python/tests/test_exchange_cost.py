"""What the exchange asks of a GPU, counted from the operators that it calls."""

from unittest.mock import Mock

import pytest
import torch

from conftest import NEEDS_GPU
from meter import Meter
from spareline._native import Allotment
from spareline.gradients import bucketing
from spareline.gradients.fingerprint import inspect
from spareline.gradients.gradient import Offer
from spareline.gradients.passes import Settings, add_rows, add_up
from spareline.gradients.reduction import BackendAllReduce, OrderedExchange
from spareline.gradients.sum_buffer import SumBuffer

pytestmark = NEEDS_GPU


def cost_of(kind, groups: int, monkeypatch, *, is_sharded: bool = False) -> tuple[float, int]:
    """The gradients that one step moves through the device's memory, and its calls."""
    monkeypatch.setattr(bucketing, "_BUCKET_FLOATS_MIN", 1 << 18)
    device, meter = torch.device("cuda", 0), Meter(monkeypatch)
    tensors = [torch.ones(shape, device=device) for shape in [(512, 1024), (512,)] * 8]
    cut = bucketing.Bucketing(tensors)
    settings = Settings(cut, SumBuffer(cut, device), measured=range(len(tensors) * is_sharded))
    lane = Mock(rank=0, size=groups, is_on_stream=True, has_only_all_to_all=False)
    reduction = kind(settings, lane, Allotment(groups, range(groups)), stripe=[])
    offers = [Offer([tensors[each] for each in bucket.members], None) for bucket in cut.buckets]
    with meter:
        for index, offer in enumerate(offers):
            reduction.send(index, [offer], is_guess=True)
        inspect(cut, offers, device)
    return meter.moved_bytes / cut.size_bytes, meter.calls


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize(
    ("kind", "gradients"), [(BackendAllReduce, 8.15), (OrderedExchange, 12.25)]
)
def test_a_gpu_moves_few_gradients_in_a_lane_of_48(kind, gradients, is_sharded, monkeypatch):
    """Two of them are the copy into the buckets, which DistributedDataParallel makes too."""
    moved, _ = cost_of(kind, 48, monkeypatch, is_sharded=is_sharded)
    for_norm = 1 if kind is OrderedExchange else 1.2
    assert moved == pytest.approx(gradients + for_norm * is_sharded, abs=0.1)


@pytest.mark.parametrize("kind", [BackendAllReduce, OrderedExchange])
def test_a_gpu_launches_no_more_for_more_groups(kind, monkeypatch):
    assert cost_of(kind, 480, monkeypatch)[1] <= cost_of(kind, 5, monkeypatch)[1]


@pytest.mark.parametrize("shape", [(2, 8), (3, 1000), (48, 70_008), (480, 520)])
def test_a_gpu_adds_all_blocks_in_one_launch_as_it_would_one_by_one(shape):
    rows = torch.randn(shape, device="cuda").mul(8).sinh()
    rows[:, :2] = torch.tensor([-0.0, 1e-44])
    for order in (None, torch.randperm(len(rows)).tolist()):
        expected = add_up([rows[each].clone() for each in order or range(len(rows))])
        assert add_rows(rows, order).view(torch.int32).equal(expected.view(torch.int32))
