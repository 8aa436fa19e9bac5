"""A trainer in a run from the store goes on as the plain one does from a checkpoint of its own."""

from contextlib import nullcontext
from copy import copy
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import lightning.pytorch as pl
import pytest
import torch
import transformers
from torch.utils.data import DataLoader

import huggingface_script
import lightning_script
import spareline
from cluster import Cluster
from spareline.integrations import huggingface, start
from spareline.integrations.lightning import SparelineStrategy
from test_huggingface import curves
from test_trainer_hooks import Model
from trainer_faults import start_from_store, stopping_after, use_stub


@pytest.fixture
def stub(monkeypatch, tmp_path):
    yield use_stub(monkeypatch, tmp_path)
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()


def hugging_face(library, folder: Path, **changes) -> transformers.Trainer:
    options = {"num_train_epochs": 2, "train_sampling_strategy": "sequential", "save_steps": 5}
    return huggingface_script.build(library, folder, **options | changes)


def checkpoints(folder: Path) -> list[str]:
    return sorted(it.name for it in folder.glob("checkpoint-*"))


@pytest.mark.parametrize("stops", [[10], [10, 20], [12]], ids=str)
def test_hugging_face_goes_on_with_its_steps_epochs_and_records(stub, monkeypatch, tmp_path, stops):
    (plain := hugging_face(transformers, tmp_path / "plain")).train()
    for step in stops:
        with stopping_after(monkeypatch, stub, step):
            hugging_face(huggingface, tmp_path / "ours").train()
        start_from_store(monkeypatch, stub)
    (ours := hugging_face(huggingface, tmp_path / "ours")).train()

    torch.testing.assert_close(ours.model.state_dict(), plain.model.state_dict())
    assert curves(ours.state.log_history) == pytest.approx(curves(plain.state.log_history), 1e-4)
    for name in "global_step", "epoch", "num_input_tokens_seen", "best_global_step":
        assert getattr(ours.state, name) == getattr(plain.state, name)
    assert checkpoints(tmp_path / "ours") == checkpoints(tmp_path / "plain")


def test_hugging_face_in_another_folder_logs_only_its_own_steps(stub, monkeypatch, tmp_path):
    (plain := hugging_face(transformers, tmp_path / "plain")).train()
    with stopping_after(monkeypatch, stub, 10):
        hugging_face(huggingface, tmp_path / "first").train()
    start_from_store(monkeypatch, stub)
    (ours := hugging_face(huggingface, tmp_path / "second")).train()
    later = {key: it for key, it in curves(plain.state.log_history).items() if key[0] > 10}
    assert curves(ours.state.log_history) == pytest.approx(later, 1e-4)


def test_hugging_face_forgets_what_followed_the_checkpoint_and_a_rewind(
    stub, monkeypatch, tmp_path
):
    def train(until: int) -> None:
        with stopping_after(monkeypatch, stub, until):
            hugging_face(huggingface, tmp_path / "ours", save_total_limit=None).train()

    (plain := hugging_face(transformers, tmp_path / "plain")).train()
    train(6)
    early = copy(stub)
    train(16)
    vars(stub).update(vars(early))
    start_from_store(monkeypatch, stub)
    train(8)
    early = copy(stub)
    train(16)
    stub.rewind(early)
    (ours := hugging_face(huggingface, tmp_path / "ours", save_total_limit=None)).train()
    logged, expected = curves(ours.state.log_history), curves(plain.state.log_history)
    assert [line["step"] for line in ours.state.log_history] == [
        line["step"] for line in plain.state.log_history
    ]
    for key in (key for key in expected if key[0] <= 8 or key[1] == "learning_rate"):
        assert logged[key] == pytest.approx(expected[key], 1e-4)


def fit(strategy, folder: Path, *callbacks) -> pl.Trainer:
    options = {"max_steps": -1, "max_epochs": 4, "use_distributed_sampler": False}
    trainer = lightning_script.build(strategy, folder, callbacks, **options)
    lightning_script.fit(trainer, lightning_script.Classifier())
    return trainer


@pytest.mark.parametrize("stops_after", [5, 24])
def test_lightning_goes_on_with_its_steps_epochs_and_records(
    stub, monkeypatch, tmp_path, stops_after: int
):
    def kept(trainer: pl.Trainer) -> list[str]:
        folder = Path(trainer.default_root_dir)
        return sorted(str(it.relative_to(folder)) for it in folder.rglob("*.ckpt"))

    plain = fit("auto", tmp_path / "plain")
    with stopping_after(monkeypatch, stub, stops_after):
        fit(SparelineStrategy(), tmp_path / "ours")
    start_from_store(monkeypatch, stub)
    ours = fit(SparelineStrategy(), tmp_path / "ours")

    weights = [it.lightning_module.state_dict() for it in (ours, plain)]
    torch.testing.assert_close(*weights)
    assert (ours.global_step, ours.current_epoch) == (plain.global_step, plain.current_epoch)
    assert kept(ours) == kept(plain)


class Counting(pl.LightningModule):
    """Each update adds 1 to the weight of each of its samples, and its number to `steps`."""

    def __init__(self) -> None:
        super().__init__()
        self.weight, self.steps = (torch.nn.Parameter(torch.zeros(it)) for it in (48, 12))

    def forward(self, labels):
        step = self.clock().global_step
        return {"loss": -self.weight[labels].sum() - self.steps[step]}

    def training_step(self, batch, _):
        return self(batch["labels"])

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 1.0)


@pytest.mark.parametrize("library", ["huggingface", "lightning"])
@pytest.mark.parametrize("takes", ["everything", "weights", "state"])
def test_an_epoch_has_every_sample_and_every_step_once(stub, monkeypatch, tmp_path, library, takes):
    def train(name: str, max_steps: int) -> Counting:
        model, data = Counting(), [{"labels": it} for it in range(48)]
        if library == "lightning":
            options = {"logger": False, "accelerator": "cpu", "max_epochs": 1}
            options |= {"default_root_dir": tmp_path / name, "max_steps": max_steps}
            trainer = pl.Trainer(strategy=SparelineStrategy(), **options)
            model.clock = lambda: trainer
            trainer.fit(model, DataLoader(data, 8, shuffle=True))
        else:
            options = {"use_cpu": True, "num_train_epochs": 1, "max_steps": max_steps}
            options |= {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
            options |= {"max_grad_norm": 0, "dataloader_pin_memory": False}
            arguments = huggingface.TrainingArguments(str(tmp_path / name), **options)
            trainer = huggingface.Trainer(model, arguments, train_dataset=data)
            model.clock = lambda: trainer.state
            trainer.train()
        return model

    first = train("first", 3)
    start_from_store(monkeypatch, stub, takes=takes)
    second = train("second", -1)
    share = 0 if takes == "everything" else 1
    assert (second.weight - share * first.weight).tolist() == [1] * 48
    assert (second.steps - share * first.steps).tolist() == [1] * 6 + [0] * 6


@pytest.mark.parametrize("library", ["huggingface", "lightning"])
def test_start_hooks_see_the_weights_from_the_store(stub, monkeypatch, tmp_path, library: str):
    class Model(Counting):
        def validation_step(self, *_):
            self.log("total", self.weight.sum(), batch_size=1)

    def begin(model: Model) -> None:
        model.baseline = model.weight.sum().item()
        model.scale.add_(1)
        model.steps.requires_grad_(False).add_(1)

    class Beginning(transformers.TrainerCallback):
        def on_train_begin(self, *_, model, **__):
            begin(model)

    class Starting(pl.Callback):
        def on_train_start(self, trainer, model):
            begin(model)

    def train(name: str, max_steps: int) -> Model:
        model, data = Model(), [{"labels": it} for it in range(48)]
        model.clock, model.baseline = lambda: SimpleNamespace(global_step=0), -1.0
        model.register_buffer("scale", torch.zeros(2), persistent=False)
        if library == "lightning":
            options = {"logger": False, "accelerator": "cpu", "max_steps": max_steps}
            options |= {"default_root_dir": tmp_path / name, "callbacks": [Starting()]}
            trainer = pl.Trainer(strategy=SparelineStrategy(), **options)
            totals.append(trainer.validate(model, DataLoader(data[:1]))[0]["total"])
            trainer.fit(model, DataLoader(data, 8))
        else:
            options = {"use_cpu": True, "max_steps": max_steps, "max_grad_norm": 0}
            options |= {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
            arguments = huggingface.TrainingArguments(str(tmp_path / name), **options)
            huggingface.Trainer(model, arguments, None, data, callbacks=[Beginning()]).train()
        return model

    totals: list[float] = []
    train("first", 3)
    origin = start_from_store(monkeypatch, stub, takes="weights")
    status, named = start._status, {"checkpoints": {"origin": "the first"}}
    monkeypatch.setattr(start, "_status", lambda: status() | named)
    monkeypatch.setattr(start, "Origin", lambda _: origin)
    monkeypatch.setattr(start, "_verdicts", {})
    model = train("second", 1)
    assert (model.baseline, model.weight.sum(), model.steps.requires_grad) == (24, 32, False)
    assert totals in ([], [0, 24]) and model.scale.tolist() == [1, 1]
    monkeypatch.setattr(origin, "read", Mock(side_effect=spareline.SparelineError("it is gone")))
    monkeypatch.setattr(start, "_verdicts", {})
    model = train("second", 2)
    assert (model.baseline, model.weight.sum()) == (24, 40)


@pytest.mark.parametrize("library", ["huggingface", "lightning"])
@pytest.mark.parametrize("is_alike", [False, True])
def test_only_the_trained_model_may_have_had_those_weights(
    stub, monkeypatch, tmp_path, library: str, is_alike: bool
):
    def trainer_of(model: Model, name: str):
        if library == "lightning":
            options = {"logger": False, "accelerator": "cpu", "default_root_dir": tmp_path / name}
            trainer = pl.Trainer(strategy=SparelineStrategy(), max_steps=1, **options)
            calls = trainer.validate, trainer.fit
            return [partial(it, model, DataLoader(data)) for it in calls]
        arguments = huggingface.TrainingArguments(str(tmp_path / name), use_cpu=True, max_steps=1)
        trainer = huggingface.Trainer(model, arguments, None, data, data)
        return trainer.evaluate, trainer.train

    data = [{"labels": 0}] * 8
    trainer_of(Model(), "first")[1]()
    origin = start_from_store(monkeypatch, stub, takes="weights")
    status, named = start._status, {"checkpoints": {"origin": "the first"}}
    monkeypatch.setattr(start, "_status", lambda: status() | named)
    monkeypatch.setattr(start, "Origin", lambda _: origin)
    monkeypatch.setattr(start, "_verdicts", {})
    (teacher := Model()).weight.data.add_(not is_alike)
    trainer_of(teacher, "second")[0]()
    refused = pytest.raises(spareline.BadInputError, match="another model")
    with nullcontext() if is_alike else refused:
        trainer_of(Model(), "second")[1]()


FIRST_EVALUATION = """
import sys, torch, transformers
from spareline.integrations.huggingface import Trainer, TrainingArguments

class Model(torch.nn.Linear):
    def forward(self, labels):
        return {"loss": -self.weight.sum()}

class Keep(transformers.TrainerCallback):
    def on_evaluate(self, args, state, control, metrics, **_):
        torch.save([metrics["eval_loss"], model.weight.tolist()], f"{args.output_dir}/kept")

torch.manual_seed(0)
model, data = Model(1, 2, bias=False), [{"labels": 0}] * 8
args = TrainingArguments(sys.argv[1], max_steps=1, eval_on_start=True, use_cpu=True)
Trainer(model, args, None, data, data, callbacks=[Keep()]).train()
"""
CLIMB = """
import torch, spareline

torch.nn.init.zeros_((model := torch.nn.Linear(1, 2, bias=False)).weight)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0))
for batch in run.batches(lambda _: torch.ones(1), steps=3):
    (-model(batch)).sum().backward()
    run.step()
"""


def test_an_evaluation_before_training_has_the_weights_from_the_store(cluster: Cluster):
    options, store = "--groups 1 --spares 0 --coordinators 1", cluster.dir / "store"
    for code, origin in (CLIMB, ""), (FIRST_EVALUATION, f"--from-store {store} --weights-only"):
        (script := cluster.out / "train.py").write_text(code)
        cluster.launch(f"{options} {origin}", script, cluster.out)
        cluster.finish()
        cluster.dir = cluster.out / "second"
    assert torch.load(cluster.out / "kept") == [-6, [[3], [3]]]
