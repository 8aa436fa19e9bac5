"""A start hook's second call, in a new main process, changes no number that training reads."""

import pytest
import torch

from test_trainer_hooks import Hooks, train  # noqa: F401
from test_trainer_records import stub  # noqa: F401

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:::lightning", "ignore:Detected call of")


class Starting(Hooks):
    def on_train_start(self, trainer, model):
        self.start(model, trainer.is_global_zero)

    def on_train_begin(self, args, state, control, model, **_):
        self.start(model, state.is_world_process_zero)


def test_a_callback_keeps_the_initial_value_and_learns_its_rank(train):
    class Annealing(Starting):
        def start(self, model, is_main):
            self.initial, self.rank = model.push, int(not is_main)
            callbacks.append(self)

        def begin(self, model, epoch, loss):
            model.push = self.initial * 2**epoch

    callbacks: list[Annealing] = []
    assert train(Annealing, 4).weight.item() == 3 * (1 + 2 + 4 + 8)
    assert callbacks[-1].rank == 0


def test_a_modules_dict_and_list_are_scaled_once(train):
    class Halving(Starting):
        def start(self, model, is_main):
            vars(model).setdefault("shares", {"main": 1.0})["main"] /= 2
            vars(model).setdefault("scales", [1.0])[0] /= 2

    model = train(Halving, 4)
    assert (model.shares, model.scales) == ({"main": 0.5}, [0.5])


def test_a_number_that_only_rank_zero_sets_replaces_its_placeholder(train):
    class Progress(Starting):
        def __init__(self):
            self.total = 0

        def start(self, model, is_main):
            callbacks.append(self)
            if is_main:
                self.total = 12

    callbacks: list[Progress] = []
    train(Progress, 4)
    assert callbacks[-1].total == 12


def test_a_callback_keeps_its_count_and_the_tensor_that_it_has_noted(train):
    class Noting(Hooks):
        def on_train_start(self, _, model):
            self.epochs, self.initial = 0, model.weight.detach().clone()
            callbacks.append(self)

        def on_train_begin(self, *_, model, **__):
            self.on_train_start(None, model)

        def begin(self, model, epoch, loss):
            self.epochs += 1

    callbacks: list[Noting] = []
    train(Noting, 4)
    assert (callbacks[-1].epochs, callbacks[-1].initial) == (4, 0)


@pytest.mark.parametrize(
    "zero", [int, float, lambda: torch.zeros(())], ids=["int", "float", "tensor"]
)
def test_a_sum_of_tensors_stays_with_its_count(train, zero):
    class Averaging(Starting):
        def start(self, model, is_main):
            self.total, self.count, self.own = zero(), 0, torch.tensor(is_main)
            self.seconds = 0
            callbacks.append(self)

        def begin(self, model, epoch, loss):
            self.total += torch.ones(())
            self.count += 1
            self.seconds += 0.5

    callbacks: list[Averaging] = []
    train(Averaging, 4)
    assert (callbacks[-1].total, callbacks[-1].count, callbacks[-1].own) == (4, 4, True)
    assert callbacks[-1].seconds == 2
