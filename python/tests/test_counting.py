"""Every token, statistic and tied weight counts once in each layout."""

import json
from contextlib import nullcontext
from unittest.mock import Mock

import pytest
import torch
from torch import nn

import counting_script
from cluster import Cluster
from spareline import BadInputError
from spareline.parallel.process_group import Flow
from spareline.parallel.tokens import token_places
from spareline.parallel.topology import DataRank, Topology, Traffic
from spareline.training import totals
from test_parallel import described


@pytest.mark.parametrize("layout", ["stages", "halves", "halves that reduce"])
def test_ranks_with_one_batch_get_the_numbers_of_one_process(cluster: Cluster, layout: str):
    options, out = "--groups 1 --hosts-per-group 2 --coordinators 1", cluster.out / "numbers.json"
    cluster.launch(options, counting_script.__file__, out, layout)
    model, (inputs, targets) = counting_script.build(), counting_script.DATA.T
    (loss := nn.functional.cross_entropy(model(inputs), targets)).backward()
    cluster.finish()
    norm, stats, evaluation = json.loads(out.read_text())
    assert norm == pytest.approx(float(nn.utils.clip_grad_norm_(model.parameters(), 1)), rel=1e-5)
    assert [stats, evaluation] == [pytest.approx({"loss": loss.item(), "tokens": 16}, rel=1e-5)] * 2


@pytest.mark.parametrize(
    ("gradient", "floats", "replicas"), [(1, 2, ["b"]), (1, 256, []), (2, 2, [])]
)
def test_equal_weights_are_tied_only_if_their_gradient_is_exchanged(gradient, floats, replicas):
    ranks = [described((0, 1), a=0), described((0, 1), gradient=gradient, b=0)]
    ranks = [it | {"collectives": [[[0, 1], floats]]} for it in ranks]
    assert Topology.of_rank(1, ranks).replicas == replicas


def test_random_weights_are_tied_also_if_their_gradient_travels_with_others():
    weight = nn.Parameter(torch.randn(4))
    weight.grad = torch.ones(4)
    ranks = [Topology.describe({name: weight}, DataRank(0, 1), 0) for name in "ab"]
    assert Topology.of_rank(1, ranks).replicas == []
    ranks = [it | {"collectives": [[[0, 1], 256]]} for it in ranks]
    assert Topology.of_rank(1, ranks).replicas == ["b"]


def rank(loss: float | None, name: str = "a", **others: object) -> dict:
    usual = {"place": [0, 0], "context_rank": None, "stats": ["tokens"], "evaluates": False}
    usual |= {"loss": loss, "collectives": [[[0, 1], 2]]}
    return described((0, 1), **{name: 1}) | usual | others


@pytest.mark.parametrize(
    ("ranks", "are_added"),
    [
        ([rank(1), rank(2)], True),
        ([rank(1, context_rank=0), rank(1, context_rank=1)], True),
        ([rank(1, context_rank=0), rank(2, context_rank=0)], False),
        ([rank(1), rank(1, "b")], False),
        ([rank(None), rank(1, "b")], False),
        ([rank(1, collectives=[])] * 2, False),
        ([rank(1), rank(1, stats=[])], False),
    ],
)
def test_only_ranks_that_split_the_tokens_are_added_up(ranks: list, are_added: bool):
    first, second = token_places(ranks)
    assert (first != second) == are_added


@pytest.mark.parametrize(
    "ranks", [[rank(1)] * 2, [rank(1), rank(2, "b")], [rank(1, stats=[], evaluates=True)] * 2]
)
def test_ranks_that_may_split_the_tokens_must_be_declared(ranks: list):
    with pytest.raises(BadInputError, match="context_parallel="):
        token_places(ranks)


@pytest.mark.parametrize("count", [torch.tensor(8), torch.ones(2), torch.ones(99).long(), None])
def test_numbers_that_the_ranks_may_have_added_up_are_not_added_again(count):
    (model := nn.Linear(1, 2))(torch.ones(1)).sum().backward()
    call = Mock(flow=Flow.REDUCE, method="allreduce", subgroup=Mock(ranks=(0, 1)))
    call.inputs.return_value = [model.bias.grad if count is None else count]
    (traffic := Traffic(model)).observe(call)
    ranks = [rank(loss, reducers=traffic.describe().get("reducers")) for loss in (1, 2)]
    with nullcontext() if count is None else pytest.raises(BadInputError, match="reduce numbers"):
        assert token_places(ranks) == [[0, 0, 0], [0, 0, 1]]


def test_ranks_with_the_same_tokens_must_agree_on_an_evaluation():
    def total(*values: object) -> object:
        figures = (totals.figures_of({"right": it}) for it in values)
        return totals.for_script(totals.count_once(figures))["right"]

    assert total(0, 3, 3.0, 0.0) == 3
    assert total(0, torch.zeros(2)).shape == (2,)
    with pytest.raises(BadInputError, match="different values as 'right'"):
        total(3, 4)


# Its argument names the result in which the two ranks differ.
TIMED = """
import sys, torch, spareline
spareline.init_process_group("gloo")
rank = torch.distributed.get_rank()
model = torch.nn.LayerNorm(2)
run = spareline.Run(model, torch.optim.SGD(model.parameters()), data_parallel=(0, 1))
spareline.host_local("clock")
clock = iter(range(1 + rank, 99))
own = {"seconds": lambda: next(clock), "right": lambda: 1 + rank}[sys.argv[1]]
run.evaluate(lambda *_: {"tokens": 8, sys.argv[1]: own()}, every=1)
for batch in run.batches(lambda _: torch.randn(2), steps=2):
    model(batch).sum().backward()
    if commit := run.step():
        assert commit.evaluation["tokens"] == 8
"""


@pytest.mark.parametrize("name", ["seconds", "right"])
def test_only_a_result_that_does_not_repeat_may_differ_between_ranks(cluster: Cluster, name: str):
    (script := cluster.out / "timed.py").write_text(TIMED)
    cluster.launch("--groups 1 --hosts-per-group 2 --coordinators 1", script, name)
    if name == "seconds":
        return cluster.finish()
    cluster.until("it was refused", lambda: "different values as 'right'" in cluster.output())
