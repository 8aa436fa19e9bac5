"""Parts that are plain tensors, and master weights."""

import json
from dataclasses import dataclass
from itertools import combinations

import pytest
import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.tensor import Partial, distribute_tensor, init_device_mesh

from spareline import BadInputError, MasterWeights, Part
from spareline.layout import Region, layout_of
from spareline.parallel.topology import DataRank, Topology
from spareline.state.model import facts
from spareline.state.shard import Shard
from spareline.state.state import State

WEIGHT = torch.arange(24.0).view(4, 6)


@dataclass(frozen=True)
class Box:
    """Some rows and columns of the matrix, or a flat range of those."""

    rows: tuple[range, ...] = (range(4),)
    columns: range = range(6)
    flat: range | None = None

    def declare(self, tensor: Tensor) -> None:
        Part(WEIGHT.shape, {0: self.rows, 1: self.columns}, self.flat).declare(tensor)

    def cut(self, whole: Tensor) -> Tensor:
        box = whole[[row for rows in self.rows for row in rows]][:, self.columns]
        return box if self.flat is None else box.flatten()[self.flat]


LEFT, RIGHT = Box(columns=range(3)), Box(columns=range(3, 6))
QUARTERS = [Box(it.rows, it.columns, at) for it in (LEFT, RIGHT) for at in [range(5), range(5, 12)]]


class Rank(nn.Module):
    """With no layout it holds the whole weight."""

    def __init__(self, layout: Box | None, values: Tensor = WEIGHT) -> None:
        super().__init__()
        self.cut = layout.cut if layout else Tensor.clone
        self.weight = nn.Parameter(self.cut(values))
        self.register_buffer("loads", self.cut(-values))
        for each in (self.weight, self.loads) if layout else ():
            layout.declare(each)


def state_of(layout: Box | None, *, is_trained: bool) -> State:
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
        ([LEFT, RIGHT], Box(rows=(range(1, 3),))),
        (QUARTERS, Box(flat=range(7, 20))),
        (QUARTERS, None),
        (QUARTERS, Box((range(3, 4), range(2)), range(1, 5), range(2, 11))),
        ([None], QUARTERS[3]),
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
    assert (moment.shape, moment.region) == ((4, 6), Region((((0, 4),), ((3, 6),))))


def test_equal_parts_are_replicas_and_other_parts_are_not():
    models = [Rank(each) for each in (LEFT, RIGHT, RIGHT)]
    ranks = [Topology.describe({"weight": it.weight}, DataRank(0, 1), 0) for it in models]
    found = [Topology.of_rank(rank, ranks) for rank in range(3)]
    assert [(it.replicas, it.first_index) for it in found] == [([], 0), ([], 12), (["weight"], 24)]
    assert "float32[4, 6] with the part (((0, 4),), ((3, 6),))" in dict(facts(models[1]))["weight"]


def test_any_flat_range_gives_another_exactly_what_they_share():
    whole = torch.arange(24).view(3, 2, 4)
    ours, theirs = (((2, 3), (0, 1)), ((0, 2),), ((1, 3),)), (((0, 3),), ((1, 2),), ((0, 3),))
    our_values, their_values = whole[[2, 0], :, 1:3].flatten(), whole[:, 1:, :3].flatten()
    for into in combinations(range(9), 2):
        for span in combinations(range(10), 2):
            wanted, source = our_values[slice(*into)], their_values[slice(*span)]
            target, is_shared = torch.full_like(wanted, -1), torch.isin(wanted, source)
            Region(ours, into).copy(target, Region(theirs, span), source)
            assert target.equal(wanted.where(is_shared, -1))
            assert Region(ours, into).shares_elements(Region(theirs, span)) == is_shared.any()


@pytest.mark.parametrize(
    "parts", [QUARTERS[:3], [*QUARTERS, LEFT], [LEFT, Box(columns=range(2, 5))]]
)
def test_parts_with_a_gap_or_an_overlap_are_refused(parts):
    ranks = [Topology.describe({"weight": Rank(it).weight}, DataRank(0, 1), 0) for it in parts]
    with pytest.raises(BadInputError, match="the parts of `weight` overlap, or leave out"):
        Topology.of_rank(0, json.loads(json.dumps(ranks)))


@pytest.mark.parametrize(
    ("indices", "flat", "cause"),
    [
        ({2: range(2)}, None, "cuts dimension 2"),
        ({0: range(3, 5)}, None, r"has range\(3, 5\) of 4"),
        ({0: range(0, 4, 2)}, None, "a step of 1"),
        ({0: slice(2)}, None, "give it ranges"),
        ({0: [range(1), range(1)]}, None, "do not overlap"),
        ({0: range(2)}, range(13), "of 12 indices"),
        ({0: range(3)}, None, r"declared for a Tensor of the shape \[2, 6\]"),
    ],
)
def test_a_part_that_does_not_fit_is_refused(indices, flat, cause):
    with pytest.raises(BadInputError, match=cause):
        Part((4, 6), indices, flat).declare(torch.zeros(2, 6))


def test_a_load_refills_the_weights_that_follow_from_the_masters():
    def state(values: Tensor, cache: Tensor) -> State:
        masters = MasterWeights(on_change=lambda: cache.copy_(values))
        masters.add("blocks.0.weight", values, torch.zeros_like(values))
        return State(masters, [torch.optim.SGD(masters.parameters())], {})

    cache = torch.ones(4, 6, dtype=torch.bfloat16)
    found = install(state(torch.zeros(4, 6), cache), [state(WEIGHT, cache.clone())])
    assert list(found) == ["blocks.0.weight"] and cache.equal(WEIGHT.bfloat16())


def test_mistakes_in_master_weights_are_refused():
    masters = MasterWeights()
    masters.add("a.b", torch.zeros(2), torch.zeros(2))
    for name in "a", "a.b", "a.b.c":
        with pytest.raises(BadInputError, match=f"`{name}` is taken"):
            masters.add(name, torch.zeros(2), None)
    with pytest.raises(BadInputError, match=r"but its gradient has \[3\]"):
        masters.add("c", torch.zeros(2), torch.zeros(3))
    with pytest.raises(BadInputError, match="only a part of the model"):
        State(nn.Sequential(masters), [], {})


def test_optimizer_state_of_another_shape_than_a_part_loads_only_into_that_part():
    def state(box: Box, value: float) -> State:
        model = Rank(box)
        optimizer = torch.optim.SGD(model.parameters())
        optimizer.state[model.weight] = {"rows": torch.full((4,), value)} if value else {}
        return State(model, [optimizer], {})

    for saved in [state(LEFT, 1), state(RIGHT, 2)], [state(LEFT, 1), state(RIGHT, 0)]:
        for sources in saved, saved[::-1]:
            found = install(state(LEFT, 0), sources)
            assert [it.tolist() for name, it in found.items() if "rows" in name] == [[1] * 4]
    with pytest.raises(BadInputError, match="belongs to each rank's part"):
        install(state(Box(), 0), saved)


def test_a_zero_redundancy_optimizer_and_state_that_is_sharded_otherwise_are_refused():
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        model, mesh = nn.Linear(2, 2, bias=False), init_device_mesh("cpu", (1,))
        optimizer = ZeroRedundancyOptimizer(model.parameters(), torch.optim.SGD, lr=1)
        with pytest.raises(BadInputError, match=r"(?s)ZeroRedundancyOptimizer.*fully_shard"):
            State(model, [optimizer], {})
        model.weight = nn.Parameter(distribute_tensor(torch.ones(2, 2), mesh))
        optimizer = torch.optim.SGD(model.parameters())
        optimizer.state[model.weight]["rows"] = distribute_tensor(torch.ones(2), mesh)
        with pytest.raises(BadInputError, match="is sharded, but not as the parameter is"):
            State(model, [optimizer], {})
    finally:
        dist.destroy_process_group()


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


def test_what_changes_in_a_derived_module_reaches_a_new_host():
    def build() -> tuple[nn.Module, State]:
        model = nn.Sequential(nn.Linear(2, 2), nn.Dropout(0.5))
        model.config = {"rate": 1}
        model.register_buffer("scale", torch.ones(1))
        masters = MasterWeights(model)
        masters.add("weight", model[0].weight, torch.zeros(2, 2))
        masters.add_buffer("scale", model.scale)
        return model, State(masters, [], {})

    (old, source), (new, target) = build(), build()
    with source.attributes.saving_changes(source.extras.holds):
        old.config["rate"], old[1].p, old.scale = 0, 0.1, old.scale / 2
        old[1].eval()
        old[0].weight.requires_grad_(False)
    source.buffers.commit_live()
    source.refresh()
    target.install(source.snapshot(0, 1).bytes)
    assert (new.config, new[1].p, new.scale) == ({"rate": 0}, 0.1, 0.5)
    assert not new[1].training and not new[0].weight.requires_grad
