"""A state that is loaded must be the one that was saved, also in a process that has trained."""

from collections.abc import Callable
from pathlib import Path

import pytest
import torch

import spareline
from cluster import Cluster
from trainer_faults import use_stub


class Count:
    def __init__(self) -> None:
        self.count, self.loads = 0, 0

    def state_dict(self) -> dict:
        return {"count": self.count}

    def load_state_dict(self, state: dict) -> None:
        self.count = state["count"]


class Adds(Count):
    def load_state_dict(self, state: dict) -> None:
        self.count += state["count"]


class Ignores(Count):
    def load_state_dict(self, state: dict) -> None:
        pass


class IgnoresItsTensor(Ignores):
    def __init__(self) -> None:
        self.count = torch.zeros(3)


class SetsTheRate(Count):
    """As a scheduler does, whose rate the script has overridden."""

    def load_state_dict(self, state: dict) -> None:
        super().load_state_dict(state)
        if self.count:
            self.optimizer.param_groups[0]["lr"] = 9.0


def train(entry: Count, steps: int) -> torch.Tensor:
    def advance(_: spareline.Commit) -> None:
        entry.count += 1

    torch.manual_seed(0)
    model = torch.nn.Linear(2, 1)
    entry.optimizer = optimizer = torch.optim.SGD(model.parameters(), 0.1)
    run = spareline.Run(model, optimizer, state={"mine": entry}, schedulers=[], on_step=advance)
    for inputs in run.batches(lambda _: torch.ones(2), steps=steps):
        model(inputs).sum().backward()
        run.step()
    return model.weight


def test_a_load_that_adds_is_refused_in_the_first_step(monkeypatch, tmp_path):
    use_stub(monkeypatch, tmp_path)
    with pytest.raises(spareline.BadInputError, match="loading `mine` does not"):
        train(Adds(), steps=1)


@pytest.mark.parametrize("kind", [Ignores, IgnoresItsTensor])
def test_a_load_that_leaves_something_out_is_refused_by_name(monkeypatch, tmp_path, kind):
    use_stub(monkeypatch, tmp_path)
    train(kind(), steps=2)
    with pytest.raises(spareline.BadInputError, match="loading `mine` does not"):
        train(kind(), steps=4)


def test_trying_a_load_does_not_change_the_training(monkeypatch, tmp_path):
    weights = []
    for kind in Count, SetsTheRate:
        use_stub(monkeypatch, tmp_path)
        weights.append(train(kind(), steps=3))
    assert torch.equal(*weights)


class Anneals(Count):
    """Its load sets the next step's value, which a run without a load gets one step later."""

    def __init__(self, apply: Callable[[int], object]) -> None:
        super().__init__()
        self._apply = apply

    def advance(self, _: object = None) -> None:
        self._apply(self.count)
        self.count += 1

    def load_state_dict(self, state: dict) -> None:
        super().load_state_dict(state)
        self._apply(self.count)


@pytest.mark.parametrize("target", ["attribute", "buffer", "rate"])
def test_trying_a_load_leaves_the_model_and_the_optimizer_as_they_were(
    monkeypatch, tmp_path, target: str
):
    use_stub(monkeypatch, tmp_path)
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
    model.factor = 1
    model.register_buffer("scale", torch.tensor(1.0))
    optimizer = torch.optim.SGD(model.parameters(), torch.tensor(1.0))
    apply = {
        "attribute": lambda count: setattr(model, "factor", 1 + count),
        "buffer": lambda count: model.scale.fill_(1 + count),
        "rate": lambda count: optimizer.param_groups[0]["lr"].fill_(1 + count),
    }[target]
    entry = Anneals(apply)
    run = spareline.Run(model, optimizer, state={"mine": entry}, on_step=entry.advance)
    for inputs in run.batches(lambda _: torch.ones(1), steps=3):
        (model(inputs) * model.factor * model.scale).sum().backward()
        run.step()
    assert model.weight.item() == -(1 + 1 + 2)


def test_an_entry_may_follow_from_weights_that_a_later_shard_has(monkeypatch, tmp_path):
    class Noting(torch.nn.Linear):
        def get_extra_state(self) -> float:
            return self.bias.item()

        def set_extra_state(self, state: float) -> None:
            pass

    stub = use_stub(monkeypatch, tmp_path)
    for steps in 2, 4:
        torch.manual_seed(0)
        model = Noting(2, 1)
        run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.1))
        for inputs in run.batches(lambda _: torch.ones(2), steps=steps):
            model(inputs).sum().backward()
            run.step()
    assert stub.step == 4


#: The entry itself is exact, but its load damages a weight on the hosts that have a file.
SCRIPT = """
import os, sys, time, torch, spareline

class Entry:
    def state_dict(self): return {}
    def load_state_dict(self, state):
        if os.path.exists(f"{sys.argv[1]}/bad-{os.environ['SPARELINE_NAME']}"):
            model.weight.data += 1

torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=1e-3), state={"entry": Entry()})

def body(inputs):
    model(inputs).square().mean().backward()
    time.sleep(0.05)
    run.step()

run.train(body, lambda _: torch.randn(2, 4), steps=1_000_000)
"""


def rewind_with_bad_hosts(
    cluster: Cluster, groups: int, spares: int, bad: list[str], min_groups: int = 1
) -> None:
    (script := Path(cluster.out, "train.py")).write_text(SCRIPT)
    options = f"--groups {groups} --min-groups {min_groups} --spares {spares} --coordinators 1"
    cluster.launch(options, script, cluster.out)
    cluster.train(groups)
    cluster.until("the spares had come", lambda: cluster.status()["host_counts"]["spare"] == spares)
    cluster.command("checkpoint", "save", "--durable")
    step = cluster.status()["checkpoints"]["store"]["step"]
    cluster.command("checkpoint", "pin", str(step))
    cluster.train(groups)
    for name in bad:
        (cluster.out / f"bad-{name}").touch()
    cluster.command("rewind", "--to", str(step), check=False)


@pytest.mark.parametrize(("groups", "spares"), [(2, 0), (1, 1)])
def test_a_load_that_misses_its_digest_everywhere_halts_the_run(cluster: Cluster, groups, spares):
    rewind_with_bad_hosts(cluster, groups, spares, ["h0", "h1"])
    cluster.finish(3)
    assert "another digest than it was saved with when it is loaded on h" in cluster.output()
    assert "does not have the expected digest" in (cluster.dir / "logs/h0.log").read_text()


@pytest.mark.parametrize(("groups", "spares", "bad"), [(1, 1, ["h0"]), (3, 0, ["h0", "h1"])])
def test_bad_hosts_do_not_halt_a_run_that_another_can_load(cluster: Cluster, groups, spares, bad):
    rewind_with_bad_hosts(cluster, groups, spares, bad)
    cluster.until("it had restored", lambda: cluster.events("restore", "c*"))
    cluster.train(groups=1)


def test_a_bad_host_that_the_quorum_needs_is_named_in_the_status_and_tries_again(cluster: Cluster):
    rewind_with_bad_hosts(cluster, 2, 0, ["h0"], min_groups=2)
    cluster.until("it was named", lambda: "loaded on h0" in str(cluster.status()["warnings"]))
    (cluster.out / "bad-h0").unlink()
    cluster.train(groups=2)
