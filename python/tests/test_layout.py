"""A third form of layout, whose parts are plain tensors, needs no change to those who ask."""

from dataclasses import dataclass

import pytest
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.tensor import Partial, distribute_tensor, init_device_mesh

from spareline import BadInputError
from spareline.layout import Layout, Ranges, layout_of
from spareline.parallel.topology import DataRank, Topology
from spareline.state.model import facts
from spareline.state.shard import Shard
from spareline.state.state import State

WEIGHT = torch.arange(24.0).view(4, 6)


@dataclass(frozen=True)
class Box(Layout):
    """Some rows and columns of a matrix, as hand-made tensor parallelism holds them."""

    rows: tuple[int, int] = (0, 4)
    columns: tuple[int, int] = (0, 6)

    def shape(self, tensor: Tensor) -> tuple[int, ...]:
        return WEIGHT.shape

    def ranges(self, tensor: Tensor, name: str) -> Ranges:
        return (self.rows,), (self.columns,)

    def cut(self, whole: Tensor) -> Tensor:
        return whole[slice(*self.rows), slice(*self.columns)].clone()


@dataclass(frozen=True)
class Flat(Layout):
    """A range of a box's elements in a flat buffer, as a distributed optimizer holds it."""

    box: Box
    start: int
    stop: int

    def shape(self, tensor: Tensor) -> tuple[int, ...]:
        return (WEIGHT.numel(),)

    def ranges(self, tensor: Tensor, name: str) -> Ranges:
        return (tuple((int(index), int(index) + 1) for index in self.cut(WEIGHT)),)

    def cut(self, whole: Tensor) -> Tensor:
        return self.box.cut(whole).flatten()[self.start : self.stop]


LEFT, RIGHT = Box(columns=(0, 3)), Box(columns=(3, 6))
QUARTERS = [Flat(box, *span) for box in (LEFT, RIGHT) for span in [(0, 5), (5, 12)]]


class Rank(nn.Module):
    """With no layout it holds the whole weight."""

    def __init__(self, layout: Box | Flat | None, values: Tensor = WEIGHT) -> None:
        super().__init__()
        self.cut = layout.cut if layout else Tensor.clone
        self.weight = nn.Parameter(self.cut(values))
        self.register_buffer("loads", self.cut(-values))
        for each in (self.weight, self.loads) if layout else ():
            layout.declare(each)


def state_of(layout: Box | Flat | None, *, is_trained: bool) -> State:
    model = Rank(layout, WEIGHT * is_trained)
    optimizer = torch.optim.AdamW(model.parameters(), foreach=False)
    if is_trained:
        model.weight.grad = model.cut(WEIGHT.sin())
        optimizer.step()
    return State(model, [optimizer], {})


def install(state: State, sources: list[State]) -> dict[str, Tensor]:
    for source in sources:
        state.install_tensors(Shard(source.snapshot(0, 1).bytes))
    state.refresh()
    return dict(state.tensors)


@pytest.mark.parametrize(
    ("saved", "loaded"),
    [
        ([LEFT, RIGHT], None),
        ([None], RIGHT),
        ([LEFT, RIGHT], Box(rows=(1, 3))),
        (QUARTERS, Flat(Box(), 7, 20)),
    ],
)
def test_parts_load_in_another_layout_with_their_optimizer_state_and_buffers(saved, loaded):
    sources = [state_of(each, is_trained=True) for each in saved]
    found = install(state_of(loaded, is_trained=False), sources)
    assert {"weight", "loads", "optimizer.weight.exp_avg"} < found.keys()
    torch.testing.assert_close(found, dict(state_of(loaded, is_trained=True).tensors))


def test_a_transfer_fills_the_parts_of_a_new_rank():
    old, new = state_of(RIGHT, is_trained=True), state_of(RIGHT, is_trained=False)

    def fill(targets: list[Tensor]) -> None:
        for target, source in zip(targets, old.large_tensors(), strict=True):
            target.copy_(source)

    new.install(old.outline(), fill)
    new.refresh()
    assert new.digest().wait() == old.digest().wait()
    moment = Shard(new.outline()).pieces["optimizer.weight.exp_avg"]
    assert (moment.shape, moment.ranges) == ((4, 6), (((0, 4),), ((3, 6),)))


def test_equal_parts_are_replicas_and_other_parts_are_not():
    models = [Rank(each) for each in (LEFT, RIGHT, RIGHT)]
    ranks = [Topology.describe({"weight": it.weight}, DataRank(0, 1), 0) for it in models]
    found = [Topology.of_rank(rank, ranks) for rank in range(3)]
    assert [(it.replicas, it.first_index) for it in found] == [([], 0), ([], 12), (["weight"], 24)]
    assert "float32[4, 6] with the part (((0, 4),), ((3, 6),))" in dict(facts(models[1]))["weight"]


def test_optimizer_state_of_another_shape_than_a_part_is_refused():
    model = Rank(LEFT)
    optimizer = torch.optim.SGD(model.parameters())
    optimizer.state[model.weight]["rows"] = torch.zeros(4)
    with pytest.raises(BadInputError, match=r"`optimizer\.weight\.rows` is not sharded like"):
        State(model, [optimizer], {})


def test_a_plain_parameter_with_a_partial_gradient_is_refused():
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        weight = nn.Parameter(torch.ones(2))
        weight.grad = distribute_tensor(torch.ones(2), init_device_mesh("cpu", (1,)), [Partial()])
        assert not layout_of(weight).can_read_gradient(weight)
        with pytest.raises(BadInputError, match="has a DTensor as its gradient"):
            layout_of(weight).reduce_gradient(weight)
    finally:
        dist.destroy_process_group()
