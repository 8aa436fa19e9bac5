"""What a trainer's hooks decide is the same in every process, and survives a stop and a fault."""

import random
from copy import copy
from pathlib import Path

import lightning.pytorch as pl
import pytest
import torch
import transformers
from torch.utils.data import DataLoader

import spareline
from spareline.integrations import at_commit, huggingface
from spareline.integrations.lightning import SparelineStrategy
from test_trainer_records import stub  # noqa: F401
from trainer_faults import stopping_after

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:::lightning", "ignore:Detected call of")


class Model(pl.LightningModule):
    """In each step its weights rise by `push`, or by `hparams.push`."""

    def __init__(self) -> None:
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(()))
        self.late = torch.nn.Parameter(torch.zeros(()))
        self.push, self.hparams.push = 1.0, 0.0

    def forward(self, labels):
        return {"loss": -(self.weight + self.late) * (self.push + self.hparams.push)}

    def training_step(self, *_):
        return self(None)["loss"]

    def validation_step(self, *_):
        self.log("eval_loss", self(None)["loss"], batch_size=1)

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 1.0)


class Hooks(pl.Callback, transformers.TrainerCallback):
    """A callback for both trainers."""

    def begin(self, model: Model, epoch: int, loss: float | None) -> None:
        pass

    def evaluated(self) -> None:
        pass

    def on_train_epoch_start(self, trainer, model):
        loss = trainer.callback_metrics.get("eval_loss")
        self.begin(model, trainer.current_epoch, loss and float(loss))

    def on_epoch_begin(self, args, state, control, model, **_):
        losses = [it["eval_loss"] for it in state.log_history if "eval_loss" in it]
        self.begin(model, round(state.epoch), losses[-1] if losses else None)

    def on_evaluate(self, *_, **__):
        self.evaluated()

    on_validation_end = on_evaluate
    on_train_end = staticmethod(lambda *_, **__: None)


class Saved(Hooks):
    value = 1.0

    def state_dict(self):
        return {"value": self.value}

    def load_state_dict(self, state):
        self.value = state["value"]


def fit(library: str, folder: Path, *callbacks) -> Model:
    """Four epochs of three steps."""
    model, data = Model(), [{"labels": 0}] * 3
    if library == "lightning":
        torch.manual_seed(0)
        options = {"logger": False, "accelerator": "cpu", "default_root_dir": folder}
        options |= {"max_epochs": 4, "callbacks": list(callbacks), "num_sanity_val_steps": 0}
        trainer = pl.Trainer(strategy=SparelineStrategy(), **options)
        trainer.fit(model, DataLoader(data), DataLoader(data))
        return model
    options = {"use_cpu": True, "num_train_epochs": 4, "max_grad_norm": 0, "save_strategy": "no"}
    options |= {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
    options |= {"per_device_train_batch_size": 1, "dataloader_pin_memory": False}
    arguments = huggingface.TrainingArguments(str(folder), eval_strategy="epoch", **options)
    huggingface.Trainer(model, arguments, None, data, data, callbacks=list(callbacks)).train()
    return model


@pytest.fixture(params=["huggingface", "lightning"])
def train(request, stub, monkeypatch, tmp_path):
    """A new process goes on after each of the `stops`."""

    def run(callback: type, *stops: int) -> Model:
        for step in stops:
            with stopping_after(monkeypatch, stub, step):
                fit(request.param, tmp_path / "out", callback())
        return fit(request.param, tmp_path / "out", callback())

    return run


class Doubling(Saved):
    def begin(self, model, epoch, loss):
        model.push = self.value = self.value * 2


class Deciding(Saved):
    def evaluated(self):
        self.value += 1

    def begin(self, model, epoch, loss):
        model.push *= self.value


class ByMetric(Hooks):
    def begin(self, model, epoch, loss):
        model.push += loss == -6


class ByWeight(Hooks):
    def begin(self, model, epoch, loss):
        model.push += model.weight.item()


@pytest.mark.parametrize(
    ("callback", "is_owed", "pushes"),
    [
        (Doubling, True, [2, 4, 8, 16]),
        (Doubling, False, [2, 4, 8, 16]),
        (Deciding, True, [1, 2, 6, 24]),
        (ByMetric, False, [1, 2, 2, 2]),
        (ByWeight, False, [1, 4, 19, 91]),
    ],
)
def test_a_new_process_begins_each_epoch_as_the_first_did(stub, train, callback, is_owed, pushes):
    stub.is_owed = is_owed
    model = train(callback, 4, 6, 11, 12)
    assert (model.weight.item(), model.push) == (3 * sum(pushes), pushes[-1])


def test_the_start_of_an_epoch_draws_the_same_numbers_in_every_process(train):
    class Drawing(Hooks):
        def begin(self, model, epoch, loss):
            model.push = random.random()
            drawn.add(model.push)

    drawn: set[float] = set()
    train(Drawing, 8)
    assert len(drawn) == 4


def test_a_process_that_begins_an_epoch_otherwise_is_refused(stub, train):
    class Unsaved(Deciding):
        state_dict, load_state_dict = Hooks.state_dict, Hooks.load_state_dict

    with pytest.raises(spareline.BadInputError, match=r"`push` is 1\.0 on this host and 6\.0 on"):
        train(Unsaved, 7)
    assert stub.step == 7


def test_a_layer_is_unfrozen_at_the_start_of_an_epoch(train):
    class Unfreezing(Hooks):
        def setup(self, trainer, model, stage):
            model.late.requires_grad_(False)

        def begin(self, model, epoch, loss):
            model.late.requires_grad_(epoch >= 2)

    assert train(Unfreezing, 2, 8).late.item() == 6


def test_hparams_may_change_only_where_a_new_process_follows(stub, monkeypatch, tmp_path):
    class Raising(pl.Callback):
        def on_train_epoch_end(self, trainer, model):
            model.hparams.push += 1

    class InCommit(pl.Callback):
        on_train_epoch_end = at_commit(Raising.on_train_epoch_end)

    with pytest.raises(spareline.BadInputError, match="push"):
        fit("lightning", tmp_path / "refused", Raising())
    with stopping_after(monkeypatch, stub, 7):
        fit("lightning", tmp_path / "out", InCommit())
    assert fit("lightning", tmp_path / "out", InCommit()).weight.item() == 3 * (1 + 2 + 3 + 4)


class Counting(Saved):
    def on_step_end(self, *_, **__):
        self.value += 1
        Counting.latest = self.value

    on_train_batch_end = on_step_end


@pytest.mark.parametrize("is_owed", [False, True])
def test_a_callbacks_state_counts_each_step_once(stub, train, is_owed: bool):
    stub.is_owed, stub.not_main_in = is_owed, {4, 9, 12}
    train(Counting, 2, 8)
    assert Counting.latest == 1 + 12


@pytest.mark.parametrize("step", [2, 5])
def test_a_rewind_returns_a_callbacks_state_to_its_step(stub, monkeypatch, train, step: int):
    with stopping_after(monkeypatch, stub, step):
        train(Counting)
    target = copy(stub)
    with stopping_after(monkeypatch, stub, 8):
        train(Counting)
    stub.rewind(target)
    train(Counting)
    assert Counting.latest == 1 + 12


def test_a_callback_counts_no_pass_that_is_thrown_away(train):
    class Tallying(Hooks):
        batches = 0

        def __init__(self):
            self.tokens = torch.zeros(())
            callbacks.append(self)

        def on_step_begin(self, *_, **__):
            self.batches += 1
            self.tokens += 2

        on_train_batch_start = on_step_begin

    callbacks: list[Tallying] = []
    train(Tallying)
    assert (callbacks[0].batches, callbacks[0].tokens) == (12, 24)


@pytest.mark.parametrize("first", [0, torch.zeros(())], ids=["number", "tensor"])
def test_a_saved_count_has_the_pass_before_the_records_are_loaded(stub, train, first):
    class Tallying(Saved):
        def __init__(self):
            self.value = first + 0
            callbacks.append(self)

        def on_step_begin(self, *_, **__):
            self.value += 1

        on_train_batch_start = on_step_begin

    callbacks: list[Tallying] = []
    train(Tallying, 1, 8)
    assert callbacks[-1].value == 12


def test_a_step_that_is_given_again_is_counted_once(stub, train):
    class Tallying(Saved):
        def __init__(self):
            self.value, self.ends = 0, torch.zeros(())
            callbacks.append(self)

        def on_step_begin(self, *_, **__):
            self.value += 1

        def on_step_end(self, *_, **__):
            self.ends += 1

        on_train_batch_start, on_train_batch_end = on_step_begin, on_step_end

    callbacks: list[Tallying] = []
    stub.is_owed, stub.not_main_in = True, {4, 8}
    train(Tallying)
    assert (callbacks[0].value, callbacks[0].ends) == (12, 12)


@pytest.mark.parametrize("train", ["huggingface"], indirect=True)
def test_a_count_among_an_exportable_states_arguments_is_saved(train):
    class Exporting(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
        def __init__(self, seen=0):
            self.seen, self.setting = seen, len(callbacks)
            callbacks.append(self)

        def on_step_end(self, *_, **__):
            self.seen += 1

        def state(self):
            return {"args": {"seen": self.seen, "setting": self.setting}, "attributes": {}}

    callbacks: list[Exporting] = []
    train(Exporting, 4)
    assert (callbacks[-1].seen, callbacks[-1].setting) == (12, 1)


@pytest.mark.parametrize("train", ["huggingface"], indirect=True)
def test_an_argument_that_only_the_start_assigns_is_a_setting_of_its_job(train):
    class Exporting(transformers.TrainerCallback, transformers.trainer_callback.ExportableState):
        def __init__(self):
            self.job = self.helped = self.logging_steps = len(callbacks) + 1
            self.total = 0
            callbacks.append(self)

        def on_train_begin(self, args, state, *_, **__):
            self.job *= 10
            self.total = 0
            self.prepare()
            self.on_step_end(args, state)

        def prepare(self):
            self.helped *= 10

        def on_step_end(self, args, state, *_, **__):
            state.logging_steps = self.logging_steps

            def count():
                self.total = self.total + 1

            count()

        def state(self):
            return {"args": dict(vars(self)), "attributes": {}}

    callbacks: list[Exporting] = []
    train(Exporting, 4)
    last = callbacks[-1]
    assert (last.job, last.helped, last.logging_steps, last.total) == (20, 20, 2, 1 + 12)


def test_a_group_that_is_given_a_step_writes_what_rank_zero_would_have(stub, train):
    class Writing(Hooks):
        def __init__(self):
            self.count, self.steps = 0, []

        def end(self, step: int, is_main: bool) -> None:
            self.count += 1
            self.steps.append(step)
            if is_main:
                written.append((step, self.count, len(self.steps)))

        def on_step_end(self, args, state, control, **_):
            self.end(state.global_step, state.is_world_process_zero)

        def on_train_batch_end(self, trainer, model, outputs, batch, index):
            assert "loss" in outputs and "labels" in batch
            self.end(trainer.global_step, trainer.is_global_zero)

    written, stub.not_main_in = [], {2, 6, 12}
    train(Writing)
    assert written == [(step, step, step) for step in range(1, 13)]
