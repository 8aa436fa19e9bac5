"""However an evaluation ends, each module that the script calls is left as `train()` leaves it."""

import pytest

from cluster import Cluster
from test_extra_passes import SHARDED, said, train

MASTERS = """
class Noisy(torch.nn.Identity):
    def train(self, mode=True):
        self.noise = float(mode)
        return super().train(mode)

model = torch.nn.Sequential(torch.nn.Linear(4, 4, bias=False), Noisy(), Noisy()).train()
model[2].eval()
weight, gradient = model[0].weight, torch.zeros(4, 4)
masters = spareline.MasterWeights(model)
run = spareline.Run(masters, torch.optim.SGD([masters.add("weight", weight, gradient)]))

def modes():
    return [model.training, model[1].noise, model[2].training, model[2].noise]

def validate(index, count):
    say("evaluated", modes())
    return {}

def train_step(batch):
    say("trained", modes())
    gradient.copy_(*torch.autograd.grad(model(batch).sum(), weight))
    run.step()

run.evaluate(validate, every=2)
run.train(train_step, lambda _: torch.randn(4), steps=3)
"""


def test_an_evaluation_switches_a_derived_model_by_its_own_train_method(cluster: Cluster):
    train(cluster, "--groups 1 --spares 1", MASTERS)
    assert {tuple(it) for it in said(cluster, "evaluated")} == {(False, 0, False, 0)}
    assert {tuple(it) for it in said(cluster, "trained")} == {(True, 1, False, 0)}


INTERRUPTED = """
model = fully_shard(torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.Dropout()), mesh=mesh)
run = spareline.Run(model, torch.optim.SGD(model.parameters()))

def evaluate(place):
    if place == sys.argv[2] and run.current_step == 3 and run.group == 0:
        say("modes", [model.training, torch.is_grad_enabled() != (place == "in no_grad")])
        model.eval()
        torch.set_grad_enabled(False)
        if dist.get_rank() == 1:
            die_once()
        model(torch.ones(4))
        torch.set_grad_enabled(True)
        model.train()

def train_step(batch):
    evaluate("before")
    say("modes", [model.training, torch.is_grad_enabled()])
    model(batch).sum().backward()
    if sys.argv[2] == "in no_grad":
        with torch.no_grad():
            if run.step():
                evaluate("in no_grad")
    elif run.step():
        evaluate("after")

run.train(train_step, lambda _: torch.randn(4), steps=5)
"""


@pytest.mark.parametrize("place", ["before", "after", "in no_grad"])
def test_a_rank_whose_mate_dies_in_an_evaluation_trains_on_as_before(cluster: Cluster, place: str):
    options = "--groups 2 --min-groups 2 --hosts-per-group 2 --spares 0"
    train(cluster, options, SHARDED + INTERRUPTED, place)
    assert (cluster.out / "killed").exists()
    assert {tuple(it) for it in said(cluster, "modes")} == {(True, True)}
