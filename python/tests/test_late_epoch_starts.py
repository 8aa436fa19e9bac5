"""A process that begins an epoch late goes on with what the steps since then have left."""

import pytest
import torch

from test_trainer_hooks import Hooks, Model, train  # noqa: F401
from test_trainer_records import stub  # noqa: F401

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:::lightning", "ignore:Detected call of")


class InCommit(Hooks):
    def on_before_optimizer_step(self, trainer, model, optimizer):
        self.commit(model, trainer.global_step + 1, optimizer)

    def on_pre_optimizer_step(self, args, state, control, model, optimizer, **_):
        self.commit(model, state.global_step + 1, optimizer)


_UNDONE = pytest.mark.xfail(raises=AssertionError, strict=True, reason="the warm-up resets `push`")


@pytest.mark.parametrize(
    ("train", "first"),
    [("huggingface", 1), ("lightning", 2), pytest.param("lightning", 1, marks=_UNDONE)],
    indirect=["train"],
)
def test_an_attribute_keeps_what_later_commits_have_made_of_it(train, first: int):
    class Cyclic(InCommit):
        def begin(self, model, epoch, loss):
            model.push = 2.0

        def commit(self, model, step, _):
            model.push /= 2 if step >= first else 1

    of_first_epoch = 2 + 1 + 0.5 if first == 1 else 2 + 2 + 1
    assert train(Cyclic, 4, 6, 11).weight.item() == of_first_epoch + 3 * (2 + 1 + 0.5)


def test_a_layer_that_a_step_has_unfrozen_stays_so(train):
    class HeadFirst(InCommit):
        def begin(self, model, epoch, loss):
            if epoch == 1:
                model.late.requires_grad_(False)

        def commit(self, model, step, _):
            if step == 4:
                model.late.requires_grad_(True)

    assert train(HeadFirst, 5, 9).late.item() == 11


@pytest.mark.parametrize("train", ["lightning"], indirect=True)
def test_a_value_from_the_rate_is_taken_over(train):
    class ByRate(InCommit):
        def on_train_epoch_start(self, trainer, model):
            model.push = trainer.optimizers[0].param_groups[0]["lr"]

        def commit(self, model, step, optimizer):
            optimizer.param_groups[0]["lr"] = float(step)

    expected = sum((it + 1) * (it // 3 * 3 or 1) for it in range(12))
    assert train(ByRate, 4, 8).weight.item() == expected


def test_a_list_from_the_weights_is_taken_over(train, monkeypatch):
    class ByWeights(Hooks):
        def begin(self, model, epoch, loss):
            model.pushes = [model.weight.item() + 1]

    def forward(self, labels) -> dict[str, torch.Tensor]:
        return {"loss": -self.weight * self.pushes[0]}

    monkeypatch.setattr(Model, "forward", forward)
    assert train(ByWeights, 4, 8).weight.item() == 4**4 - 1


def test_a_list_that_is_taken_over_stays_shared(train, monkeypatch):
    class Sharing(Hooks):
        def begin(self, model, epoch, loss):
            if epoch == 0:
                self.pushes = model.pushes = [0.0]
            self.pushes[0] = model.weight.item() + 1

    monkeypatch.setattr(Model, "forward", lambda it, labels: {"loss": -it.weight * it.pushes[0]})
    assert train(Sharing, 4, 8).weight.item() == 4**4 - 1
