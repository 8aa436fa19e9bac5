"""What a trainer's hook or override changes is honoured, or refused by name before a wrong step."""

import re
from functools import partial

import lightning.pytorch as pl
import pytest
import torch
import transformers
from torch.utils.data import DataLoader, Dataset, Subset

import huggingface_script
import lightning_script
import spareline
import trainer_faults
from spareline.integrations import at_commit, huggingface
from spareline.integrations.lightning import SparelineStrategy
from test_trainer_records import pytestmark, stub  # noqa: F401

NOISE = {"level": 0.0}


class Curriculum(Dataset):
    scale = 1.0

    def __init__(self) -> None:
        self.points, self.order, self.transform = None, list(range(32)), None
        self.cache, self.loads = {}, 0

    def __len__(self) -> int:
        return len(self.order)

    def __getitem__(self, index: int):
        self.loads += 1
        self.points = self.points or lightning_script.points()
        inputs, label = self.cache.setdefault(index, self.points[self.order[index]])
        inputs = inputs * self.scale + NOISE["level"] + getattr(self, "shift", 0)
        return self.transform(inputs) if self.transform else inputs, label


class Collating(lightning_script.Classifier):
    width = 6

    def collate(self, samples):
        inputs, labels = torch.utils.data.default_collate(samples)
        return inputs * (torch.arange(6) < self.width), labels


def fit(strategy, folder, hook: str, change, mark=lambda it: it) -> dict:
    """The hook makes its change in the second epoch. An epoch has four steps."""

    def call(self, trainer, module, *_):
        if trainer.current_epoch == 1:
            change(trainer, module, data)

    callback = type("Change", (pl.Callback,), {hook: mark(call)})()
    model, data = Collating(), Curriculum()
    loader = DataLoader(Subset(data, range(32)), 4, collate_fn=model.collate)
    options = {"max_steps": 10, "use_distributed_sampler": False}
    trainer = lightning_script.build(strategy, folder, [callback], **options)
    trainer.fit(model, loader, DataLoader(Subset(data, range(8)), 4))
    return model.state_dict()


def new_optimizer(trainer, module, _) -> None:
    trainer.optimizers = [torch.optim.SGD(module.parameters(), 0.1)]


CHANGES = {
    "dataset.dataset.scale": lambda t, m, data: setattr(data, "scale", 2.0),
    "dataset.dataset.shift": lambda t, m, data: setattr(data, "shift", 2.0),
    "dataset.dataset.order": lambda t, m, data: data.order.reverse(),
    "dataset.dataset.transform": lambda t, m, data: setattr(data, "transform", torch.tanh),
    "dataset.dataset.NOISE": lambda t, m, data: NOISE.update(level=NOISE["level"] + 1),
    "collate_fn.self.width": lambda t, model, d: setattr(model, "width", 3),
    "TrainingData.collate_fn": lambda t, m, d: setattr(t.train_dataloader, "collate_fn", list),
    "accumulate_grad_batches": lambda t, m, d: setattr(t, "accumulate_grad_batches", 1),
    "gradient_clip_val": lambda t, m, d: setattr(t, "gradient_clip_val", 0.01),
    "trainer.max_steps": lambda t, m, d: setattr(t.fit_loop.epoch_loop, "max_steps", 7),
    "trainer.optimizers": new_optimizer,
    "param_groups": lambda t, m, d: t.optimizers[0].param_groups[0].update(weight_decay=0.5),
}
OF_THE_MODEL = {
    "modules": lambda t, model, d: model.layers.__setitem__(1, torch.nn.ReLU()),
    "hooks": lambda t, model, d: model.layers.register_forward_hook(lambda *it: it[2] * 2),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_change_at_the_start_of_a_lightning_epoch(stub, tmp_path, name: str):  # noqa: F811
    with pytest.raises(spareline.BadInputError, match=re.escape(name)):
        fit(SparelineStrategy(), tmp_path, "on_train_epoch_start", CHANGES[name])


@pytest.mark.parametrize("name", OF_THE_MODEL)
def test_a_new_host_follows_a_change_of_the_model(stub, monkeypatch, tmp_path, name: str):  # noqa: F811
    change = partial(fit, hook="on_train_epoch_start", change=OF_THE_MODEL[name])
    with trainer_faults.stopping_after(monkeypatch, stub, 9):
        change(SparelineStrategy(), tmp_path / "ours")
    found = change(SparelineStrategy(), tmp_path / "ours")
    torch.testing.assert_close(found, change("auto", tmp_path / "plain"), atol=0, rtol=0)


@pytest.mark.parametrize(
    "hook",
    [
        "on_train_batch_start",
        "on_before_optimizer_step",
        "on_train_batch_end",
        "on_validation_start",
        "on_validation_epoch_end",
        "on_train_epoch_end",
        "at_commit",
    ],
)
def test_no_lightning_hook_may_change_the_dataset(stub, tmp_path, hook: str):  # noqa: F811
    spareline.host_local("cache", "loads")  # A hook in the pass could read them.
    change = CHANGES["dataset.dataset.scale"]
    arguments = ("on_train_epoch_end", change, at_commit) if hook == "at_commit" else (hook, change)
    with pytest.raises(spareline.BadInputError, match=r"`dataset\.dataset\.scale`"):
        fit(SparelineStrategy(), tmp_path, *arguments)


def test_caches_and_counts_of_loading_are_no_change(stub, tmp_path):  # noqa: F811
    def look(trainer, module, data) -> None:
        trainer.train_dataloader.sampler, data.cache.clear()

    found, expected = (
        fit(strategy, tmp_path / name, "on_train_epoch_start", look)
        for strategy, name in [(SparelineStrategy(), "ours"), ("auto", "plain")]
    )
    torch.testing.assert_close(found, expected, atol=0, rtol=0)


def test_a_hook_may_load_a_sample_if_the_count_is_local(stub, tmp_path):  # noqa: F811
    spareline.host_local("loads")
    fit(SparelineStrategy(), tmp_path, "on_train_epoch_end", lambda t, m, data: data[0])


class Collator:
    length = 12

    def __call__(self, samples):
        batch = transformers.default_data_collator(samples)
        return {name: value[:, : self.length] for name, value in batch.items()}


def train(library, folder, hook: str, change):
    """The hook makes its change from the second epoch on. An epoch has twelve steps."""

    def call(self, args, state, control, **_):
        if state.epoch >= 1:
            change(trainer)

    callback = type("Change", (transformers.TrainerCallback,), {hook: call})()
    options = {"max_steps": 16, "train_sampling_strategy": "sequential"}
    options |= {"per_device_train_batch_size": 4, "gradient_accumulation_steps": 1}
    trainer = huggingface_script.build(library, folder, [callback], **options)
    trainer.data_collator = Collator()
    return trainer.train()


@pytest.mark.parametrize(
    ("hook", "owner", "name", "value"),
    [
        ("on_epoch_begin", "train_dataset", "offset", 7),
        ("on_evaluate", "train_dataset", "offset", 7),
        ("on_step_end", "data_collator", "length", 5),
        ("on_optimizer_step", "data_collator", "length", 5),
        ("on_epoch_begin", "args", "gradient_accumulation_steps", 2),
        ("on_step_begin", "args", "max_grad_norm", 0.01),
        ("on_epoch_end", "state", "max_steps", 14),
        ("on_log", None, "lr_scheduler", None),
    ],
)
def test_a_change_by_a_hugging_face_callback(stub, tmp_path, hook, owner, name, value):  # noqa: F811
    def change(trainer) -> None:
        setattr(getattr(trainer, owner) if owner else trainer, name, value)

    with pytest.raises(spareline.BadInputError, match=rf"a hook changed `\S+\.{name}`"):
        train(huggingface, tmp_path, hook, change)


@pytest.mark.parametrize("is_named", [False, True])
def test_a_collator_may_refer_to_the_model_that_a_save_changes(stub, tmp_path, is_named: bool):  # noqa: F811
    trainer = huggingface_script.build(huggingface, tmp_path, max_steps=7)
    model, trainer.data_collator = trainer.model, Collator()
    trainer.data_collator.model = model  # As DataCollatorForSeq2Seq has it.
    if is_named:
        trainer.data_collator = lambda samples: (model.config.dtype, Collator()(samples))[1]
    assert trainer.train().global_step == 7


def test_a_stop_at_the_start_of_an_epoch(stub, tmp_path):  # noqa: F811
    def stop(trainer) -> None:
        trainer.control.should_training_stop = True

    run = partial(train, hook="on_epoch_begin", change=stop)
    assert run(huggingface, tmp_path).global_step == run(transformers, tmp_path).global_step == 13


@pytest.mark.parametrize("name", ["_run_epoch", "_clip_grad_norm", "_inner_training_loop"])
def test_an_override_that_would_not_work(stub, tmp_path, name: str):  # noqa: F811
    def own_loop(self, *_, **__):
        self.callback_handler.on_step_begin(self.args, self.state, self.control)

    theirs = type("Theirs", (transformers.Trainer,), {name: own_loop})
    ours = type("Ours", (huggingface.Trainer, theirs), {})
    with pytest.raises(spareline.BadInputError, match=name):
        huggingface_script.build(huggingface, tmp_path, trainer=ours, max_steps=2).train()


def test_an_override_finds_its_checkpoint_in_place(stub, tmp_path):  # noqa: F811
    class Theirs(transformers.Trainer):
        def _save_checkpoint(self, model, trial):
            (folder := tmp_path / f"checkpoint-{self.state.global_step}").mkdir()
            (folder / "before").touch()
            super()._save_checkpoint(model, trial)
            (folder / "model.safetensors").rename(folder / "after")

    ours = type("Ours", (huggingface.Trainer, Theirs), {})
    huggingface_script.build(huggingface, tmp_path, trainer=ours, max_steps=2).train()
    assert {"before", "after"} < {it.name for it in (tmp_path / "checkpoint-2").iterdir()}
