"""CUDA graphs give the weights of plain PyTorch without graphs, or are refused."""

import os
from collections import Counter
from copy import deepcopy
from functools import wraps
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
import torch

import graphs_script
from cluster import Cluster, lines
from spareline import BadInputError, BatchId
from spareline.pytorch import cuda_graphs, torch_compat
from spareline.training.graphed_update import watching_captures
from spareline.training.step_graphs import StepGraphs, graphs_for
from stub_host import StubRun
from test_gpu_faults import OPTIONS
from test_native_groups import ON_FAKE_GPU, restarting

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no GPU")


def plain_weights(steps: list[list[tuple[int, int]]], ranks: int = 1) -> dict[str, torch.Tensor]:
    """Each step has its groups, with the numbers of their batches."""
    model = graphs_script.new_model()
    optimizer, schedule = graphs_script.new_optimizer(model)
    for batches in steps:
        optimizer.zero_grad()
        ids = [BatchId(*each, rank, 2, ranks, 0) for each in batches for rank in range(ranks)]
        for each in ids:
            graphs_script.forward_backward(model, graphs_script.load(each).cuda())
        for parameter in model.parameters():
            parameter.grad /= len(ids)
        torch.nn.utils.clip_grad_norm_(model.parameters(), graphs_script.CLIP_NORM)
        optimizer.step()
        schedule.step()
    return {name: each.cpu() for name, each in model.state_dict().items()}


def logged_batches(cluster: Cluster) -> list[list[tuple[int, int]]]:
    steps, earlier = [], Counter()
    for line in lines(cluster.dir / "steps.jsonl"):
        numbers = line.get("batches") or [earlier[group] for group in line["groups"]]
        steps.append(list(zip(line["groups"], numbers, strict=True)))
        earlier.update(line["groups"])
    return steps


@pytest.fixture
def train(monkeypatch, tmp_path):
    """Trains a new host of a run in this process, and returns its weights."""

    def train(stub: StubRun, ways: str, steps: int) -> dict[str, torch.Tensor]:
        monkeypatch.setattr("spareline.run.Connection", stub.connect)
        run, train_step = graphs_script.build(ways.split())
        run.train(train_step, graphs_script.load, steps=steps)
        return {k: it.cpu() for k, it in run._loop.trainer.setup.model.state_dict().items()}

    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path))
    return train


@pytest.mark.parametrize(
    "ways", ["", "microbatch accumulates", "layers", "optimizer", "update", "update fixed-rate"]
)
def test_graphs_give_plain_weights_on_a_new_host_and_on_one_that_goes_on(train, ways: str):
    stub = StubRun()
    for steps in 4, 8:
        expected = plain_weights([[(0, number)] for number in range(steps)])
        torch.testing.assert_close(train(stub, ways, steps), expected)


@pytest.mark.parametrize(
    ("ways", "words"),
    [
        ("early", "run.may_capture"),
        ("microbatch", "would overwrite a gradient"),
        ("clips-inside", "changes the gradient"),
        ("clips-after", "changes the gradient"),
        ("updates-inside", "(?s)before its commit.*graphed_update=True"),
        ("optimizer fixed-rate", "`lr` has changed"),
    ],
)
def test_a_graph_that_would_train_otherwise_is_refused(train, ways: str, words: str):
    with pytest.raises(BadInputError, match=words):
        train(StubRun(), ways, steps=4)


@ON_FAKE_GPU
@pytest.mark.parametrize("ways", ["microbatch accumulates optimizer", "update"])
def test_graphs_go_on_through_a_redone_step_a_return_and_a_kill(cluster: Cluster, ways: str):
    options = f"--groups 2 --min-groups 1 --spares 1 --coordinators 1 {OPTIONS}"
    cluster.launch(options, graphs_script.__file__, *ways.split(), cluster.out)
    cluster.train(groups=2)
    for number in SIGSTOP, SIGKILL:
        cluster.send(number, name := cluster.holder(1))
        cluster.train(groups=1, steps=2)
        if number == SIGSTOP:
            cluster.send(SIGCONT, name)
        cluster.train(groups=2)
    cluster.stop()
    assert "slower than they could be" not in cluster.output()
    if ways == "update":
        noted = graphs_script.updates_from_graphs(cluster.out)
        assert len(noted) == 3 and max(it.count("r") for it in noted) >= len(cluster.log()) - 4
        assert all(it.count("c") < it.count("r") for it in noted)
    torch.testing.assert_close(cluster.export(), plain_weights(logged_batches(cluster)))


@ON_FAKE_GPU
@pytest.mark.skipif(torch_compat.RELEASE < (2, 16), reason="this needs PyTorch 2.16")
def test_a_graph_may_hold_the_collectives_of_fsdp(cluster: Cluster, monkeypatch):
    monkeypatch.setenv("FAKEGPU_QUEUES", "1")
    options = f"--groups 2 --hosts-per-group 2 --spares 1 --coordinators 1 {OPTIONS}"
    cluster.launch(options, graphs_script.__file__, "fsdp")
    cluster.train(groups=2)
    with restarting(cluster, 1, 1) as (_, pid):
        os.kill(pid, SIGKILL)
    cluster.stop()
    torch.testing.assert_close(cluster.export(), plain_weights(logged_batches(cluster), ranks=2))


def test_an_optimizers_graph_follows_state_and_gradients_that_have_moved():
    def weights(ways: list[str]) -> dict[str, torch.Tensor]:
        cuda_graphs.watch()
        optimizer, _ = graphs_script.new_optimizer(model := graphs_script.new_model(), ways)
        for number in range(4):
            optimizer.zero_grad()
            batch = graphs_script.load(BatchId(0, number, 0, 1, 1, 0))
            graphs_script.forward_backward(model, batch.cuda())
            optimizer.load_state_dict(deepcopy(optimizer.state_dict()))
            optimizer.param_groups[0]["lr"] /= 2
            with watching_captures(optimizer):
                optimizer.step()
        return model.state_dict()

    torch.testing.assert_close(weights(["optimizer"]), weights([]))


def test_the_updates_graph_is_made_again_for_other_memory_and_other_settings(monkeypatch, tmp_path):
    def weights(*, is_graphed: bool) -> dict[str, torch.Tensor]:
        optimizer, schedule = graphs_script.new_optimizer(model := graphs_script.new_model())
        graphs, replaced = graphs_for([optimizer], torch.device("cuda"))[optimizer], []
        optimizer.register_step_post_hook(lambda *_: hooked.append(is_graphed))
        for number in range(10):
            optimizer.zero_grad(set_to_none=False)
            batch = graphs_script.load(BatchId(0, number, 0, 1, 1, 0))
            graphs_script.forward_backward(model, batch.cuda())
            if number == 4:
                replaced += optimizer.state.values()  # So that their memory is not used again.
                optimizer.load_state_dict(deepcopy(optimizer.state_dict()))
            optimizer.param_groups[0]["weight_decay"] = 0.5 * (number >= 7)
            (graphs if is_graphed else optimizer).step()
            schedule.step()
        return model.state_dict()

    hooked = []
    monkeypatch.setattr(StepGraphs, "_capture", StepGraphs._capture)
    graphs_script.count_updates_from_graphs(tmp_path)
    torch.testing.assert_close(weights(is_graphed=True), weights(is_graphed=False), rtol=0, atol=0)
    assert graphs_script.updates_from_graphs(tmp_path) == ["crr" * 3] and sum(hooked) == 10
    with pytest.raises(BadInputError, match="capturable=True"):
        graphs_for([torch.optim.Adam(graphs_script.new_model().parameters())], torch.device("cuda"))


class Momentum(torch.optim.Optimizer):
    """Its step has the `quirk`, which a replay would leave out."""

    def __init__(self, parameters, quirk: str) -> None:
        super().__init__(parameters, {"capturable": True, "betas": (torch.tensor(0.9123).cuda(),)})
        self.quirk, self.steps = quirk, 0

    def halving(step):
        @wraps(step)
        def halved(self) -> None:
            step(self)
            if self.quirk == "decorator":
                self.param_groups[0]["params"][0].data.mul_(0.5)

        return halved

    @halving
    @torch.no_grad()
    def step(self) -> None:
        self.steps += self.quirk == "counter"
        for parameter in self.param_groups[0]["params"]:
            state = self.state[parameter]
            state["m"] = state["m"].add_(parameter.grad) if state else parameter.grad.clone()
            state["m"].mul_(self.param_groups[0]["betas"][0])
            parameter.add_(state["m"], alpha=-0.1 / (1 + self.steps))


@pytest.mark.parametrize("quirk", ["decorator", "counter", "rewinds", "betas"])
def test_the_updates_graph_leaves_out_nothing_that_a_step_does_or_reads(quirk: str):
    def weights(*, is_graphed: bool) -> torch.Tensor:
        weight = torch.nn.Parameter(torch.ones(4, device="cuda"))
        weight.grad, replaced = torch.empty_like(weight), []
        optimizer = Momentum([weight], quirk)
        graphs, group = StepGraphs(optimizer, weight.device), optimizer.param_groups[0]
        for number in range(8):
            weight.grad.fill_(1 + number)
            if quirk == "rewinds" and number < 4:  # To before the first gradient.
                optimizer.state.clear()
            elif quirk == "betas" and number == 4:
                replaced += group["betas"]
                group["betas"] = (replaced[0] + 2e-5,)
            (graphs if is_graphed else optimizer).step()
        return weight.detach().cpu()

    assert weights(is_graphed=True).equal(weights(is_graphed=False))


def test_an_optimizer_whose_step_the_script_has_wrapped_gets_no_graph():
    optimizer, _ = graphs_script.new_optimizer(graphs_script.new_model())
    optimizer.step = wraps(usual := optimizer.step)(lambda: usual())
    with pytest.raises(BadInputError, match="without a wrapper"):
        graphs_for([optimizer], torch.device("cuda"))
