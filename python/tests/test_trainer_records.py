"""A trainer's best model and records, through rewinds and through faults around a save."""

import json
import os
import shutil
from contextlib import contextmanager, nullcontext
from copy import copy
from pathlib import Path
from typing import NamedTuple
from unittest.mock import MagicMock

import fsspec
import lightning.pytorch as pl
import pytest
import torch
import transformers
from lightning.pytorch.callbacks import EarlyStopping, ModelCheckpoint
from lightning.pytorch.plugins import AsyncCheckpointIO, TorchCheckpointIO
from lightning.pytorch.utilities import rank_zero_only
from safetensors.torch import load_file
from torch.utils.data import DataLoader

import spareline
import trainer_faults
from cluster import Cluster
from conftest import NEEDS_GPU
from spareline.errors import GroupBroken
from spareline.integrations import huggingface, ranks
from spareline.integrations.lightning import SparelineStrategy
from spareline.integrations.moves import Moves
from spareline.integrations.records import Records

pytestmark = pytest.mark.filterwarnings("ignore:::lightning", "ignore:Detected call of")
SLOW = pytest.mark.skipif("FULL_FAULTS" not in os.environ, reason="`make test-struck-loops` has it")
PLAIN_SAVE = transformers.Trainer._save_checkpoint


@pytest.fixture
def stub(monkeypatch, tmp_path):
    stub = trainer_faults.use_stub(monkeypatch, tmp_path)
    stub.is_owed = True
    yield stub
    rank_zero_only.rank = 0
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()


class Result(NamedTuple):
    steps: int
    best_score: float
    #: That of the model in the best checkpoint, and in each that is there.
    best_weight: float
    weights: list[float]


class Climb(NamedTuple):
    """One weight rises by `push` in each step. Every other one measures how far `aim` is."""

    folder: Path
    steps: int
    aim: float
    push: float = 1.0
    keep: int = 1
    patience: int | None = None
    while_saving: object = lambda step: None
    url: str | None = None
    save_last: object = None
    while_evaluating: object = lambda step, is_main: None

    def huggingface(self, library=huggingface, prepare=lambda trainer: None) -> Result:
        class Model(torch.nn.Linear):
            def forward(model, labels):
                weight = model.weight.sum()
                if not model.training:
                    state = trainer.state
                    self.while_evaluating(state.global_step, state.is_world_process_zero)
                return {"loss": -weight * self.push if model.training else abs(weight - self.aim)}

        class Trainer(library.Trainer):
            def _save(trainer, *arguments, **options):
                self.while_saving(trainer.state.global_step)
                super()._save(*arguments, **options)

        torch.nn.init.zeros_((model := Model(1, 1, bias=False)).weight)
        options = dict.fromkeys(["eval_steps", "save_steps", "logging_steps"], 2)
        options |= {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
        options |= {"eval_strategy": "steps", "load_best_model_at_end": True, "max_grad_norm": 0}
        options |= {"max_steps": self.steps, "save_total_limit": self.keep, "logging_steps": 3}
        options |= {"use_cpu": True, "dataloader_pin_memory": False, "disable_tqdm": True}
        data = [{"labels": 0}] * 800
        trainer = Trainer(
            model,
            library.TrainingArguments(str(self.folder), **options),
            train_dataset=data,
            eval_dataset=data[:1],
            callbacks=self.patience and [transformers.EarlyStoppingCallback(self.patience)],
        )
        prepare(trainer)
        trainer.train()
        Climb.history = trainer.state.log_history
        files = self.folder.glob("checkpoint-*/model.safetensors")
        weights = sorted(load_file(it)["weight"].item() for it in files)
        state = trainer.state
        return Result(state.global_step, state.best_metric, model.weight.item(), weights)

    def lightning(self, name: str | None = None, **changes) -> Result:
        class Slow:
            def __reduce__(_):
                self.while_saving(trainer.global_step)
                return int, ()

        class Model(pl.LightningModule):
            def training_step(model, *_):
                return -model.weight * self.push

            def validation_step(model, *_):
                self.while_evaluating(trainer.global_step, trainer.is_global_zero)
                model.log("distance", abs(model.weight - self.aim))

            def configure_optimizers(model):
                return torch.optim.SGD(model.parameters(), 1.0)

            def on_save_checkpoint(model, checkpoint):
                checkpoint["slow"] = Slow()

        (model := Model()).weight = torch.nn.Parameter(torch.zeros(()))
        best = ModelCheckpoint(self.url or self.folder, name, "distance", save_top_k=self.keep)
        best.save_last = self.save_last
        trainer = pl.Trainer(
            strategy=SparelineStrategy(),
            default_root_dir=self.folder,
            logger=False,
            callbacks=[
                best,
                *([EarlyStopping("distance", 0, self.patience)] * bool(self.patience)),
            ],
            max_steps=self.steps,
            enable_model_summary=False,
            **{"accelerator": "cpu", "val_check_interval": 2} | changes,
        )
        trainer.fit(model, DataLoader(torch.ones(changes.get("min_steps", 100))), [torch.ones(1)])
        with fsspec.open_files(f"{self.url or self.folder}/*.ckpt") as files:
            saved = {it.path: torch.load(it, weights_only=False) for it in files}
        weights = {path: it["state_dict"]["weight"].item() for path, it in saved.items()}
        found = float(best.best_model_score), weights[fsspec.url_to_fs(best.best_model_path)[1]]
        return Result(trainer.global_step, *found, sorted(weights.values()))


@pytest.fixture(
    params=[Climb.huggingface, Climb.lightning, lambda it: it.lightning("best")],
    ids=["huggingface", "lightning", "lightning with one name"],
)
def train(request, tmp_path, stub):
    return lambda *values, **options: request.param(Climb(tmp_path / "out", *values, **options))


def test_a_rewind_forgets_a_better_model_until_it_is_undone(stub, train):
    train(4, aim=8, keep=9)
    target = copy(stub)
    first = train(10, aim=8, keep=9)
    assert first == (10, 0, 8, [2, 4, 6, 8, 10])
    abandoned = copy(stub)
    stub.rewind(target)
    assert train(8, aim=8, push=2.5, keep=9) == (8, 1, 9, [2, 4, 9, 14])
    stub.rewind(abandoned)
    assert train(12, aim=8, keep=9) == (12, 0, 8, [*first.weights, 12])


@pytest.mark.parametrize("steps", [1, 4])
def test_a_best_model_that_an_abandoned_step_has_removed_no_longer_counts(
    stub, monkeypatch, train, steps: int
):
    with trainer_faults.stopping_after(monkeypatch, stub, steps):
        train(10, aim=8)
    target = copy(stub)
    train(10, aim=8)
    stub.rewind(target)
    weight = steps - (steps // 2 * 2 + 2 - steps)
    assert train(8, aim=8, push=-1) == (8, 8 - weight, weight, [weight])


def test_the_log_after_a_rewind_is_that_of_the_plain_trainer(stub, monkeypatch, tmp_path):
    def log() -> list:
        keys = "step", "loss", "eval_loss", "train_loss"
        return [[line.get(key) for key in keys] for line in Climb.history]

    (climb := Climb(tmp_path / "plain", 10, aim=8)).huggingface(transformers)
    expected, climb = log(), climb._replace(folder=tmp_path / "ours")
    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        climb.huggingface()
    target = copy(stub)
    climb._replace(push=3).huggingface()
    stub.rewind(target)
    climb.huggingface()
    assert log() == expected


def test_a_rewind_takes_back_an_early_stop_and_its_patience(stub, train):
    train(4, aim=2, patience=3, keep=9)
    target = copy(stub)
    assert train(20, aim=2, patience=3, keep=9).steps == 8
    stub.rewind(target)
    assert train(20, aim=2, patience=3, keep=9) == (8, 0, 2, [2, 4, 6, 8])


@pytest.mark.parametrize(("patience", "steps"), [(None, 12), (4, 10)])
def test_a_run_that_stopped_early_can_be_reopened(train, patience: int | None, steps: int):
    assert train(12, aim=2, patience=1).steps == 4
    assert train(12, aim=2, patience=patience).steps == steps


@pytest.mark.parametrize("steps", [4, 8], ids=["in the last step", "before it"])
def test_a_kill_at_any_moment_of_a_save(stub, monkeypatch, tmp_path, train, steps: int):
    """Each copy of the folder is what a kill before or after some change would leave."""
    folder, copies = tmp_path / "out", []

    def copying(change):
        def wrapper(*arguments, **options):
            change(*arguments, **options)
            copies.append(shutil.copytree(folder, tmp_path / f"copy-{len(copies)}"))

        return wrapper

    with trainer_faults.stopping_after(monkeypatch, stub, 3):
        train(steps, aim=4)
    with trainer_faults.stopping_after(monkeypatch, stub, 4), monkeypatch.context() as patch:
        for name in "replace", "rename", "remove":
            patch.setattr(os, name, copying(getattr(os, name)))
        patch.setattr(shutil, "rmtree", copying(shutil.rmtree))
        train(steps, aim=4)
    killed, found = copy(stub), set()
    for left in copies:
        shutil.rmtree(folder)
        left.rename(folder)
        vars(stub).update(vars(killed))
        result = train(steps, aim=4)
        found.add((result.best_score, result.best_weight))
        assert result.weights == [result.best_weight]
    assert found == {(0, 4)}


def die_after_commit(monkeypatch, stub, step: int, train) -> None:
    with trainer_faults.stopping_after(monkeypatch, stub, step), monkeypatch.context() as patch:
        plain = Records.catch_up
        patch.setattr(Records, "catch_up", lambda self, it: it < step and plain(self, it))
        train()


@SLOW
@pytest.mark.parametrize("died_in", [4, 5])
def test_a_step_whose_main_process_dies_before_its_evaluation_is_made_up_for(
    stub, monkeypatch, train, died_in: int
):
    die_after_commit(monkeypatch, stub, died_in, lambda: train(12, aim=4, patience=2, keep=9))
    assert train(12, aim=4, patience=2, keep=9) == (8, 0, 4, [2, 4, 6, 8])


@SLOW
def test_the_save_at_an_epochs_end_is_made_up_for(stub, monkeypatch, tmp_path):
    climb = Climb(tmp_path / "out", 8, aim=4)
    epochs = {"limit_train_batches": 2, "val_check_interval": 1.0}
    die_after_commit(monkeypatch, stub, 4, lambda: climb.lightning(**epochs))
    assert climb.lightning(**epochs) == (8, 0, 4, [4])
    assert [it.name for it in climb.folder.glob("*.ckpt")] == ["epoch=1-step=4.ckpt"]


class Dies(GroupBroken):
    """It leaves the folder as a kill would."""


class Plain(NamedTuple):
    """A trainer that saves in every other step and never evaluates. Its epochs have four steps."""

    library: str
    folder: Path
    #: Gets the step and the model.
    while_saving: object = lambda step, model: None
    callbacks: tuple = ()

    def __call__(self) -> dict[int, float]:
        class Model(pl.LightningModule):
            def forward(model, labels):
                return {"loss": -model.weight + (model.epoch or 0)}

            def training_step(model, *_):
                model.log("height", model.weight, on_epoch=True)
                return -model.weight + (model.epoch or 0)

            def on_train_epoch_start(model):
                model.epoch = model.current_epoch or None

            def configure_optimizers(model):
                return torch.optim.SGD(model.parameters(), 1.0)

            def on_save_checkpoint(model, _):
                self.while_saving(model.global_step, model)

        class Trainer(huggingface.Trainer):
            def _save(trainer, *arguments, **options):
                self.while_saving(trainer.state.global_step, model)
                super()._save(*arguments, **options)

        class Epochs(transformers.TrainerCallback):
            def on_epoch_begin(self, args, state, control, **_):
                model.epoch = state.global_step // 4 or None

        (model := Model()).weight, model.epoch = torch.nn.Parameter(torch.zeros(())), None
        data = [{"labels": 0}] * 4
        if self.library == "lightning":
            callbacks = self.callbacks or [ModelCheckpoint(self.folder, "{step}", save_top_k=-1)]
            callbacks[0]._every_n_train_steps = 0 if self.callbacks else 2
            options = {"logger": False, "accelerator": "cpu", "default_root_dir": self.folder}
            options |= {"max_steps": 8, "callbacks": list(callbacks)}
            pl.Trainer(strategy=SparelineStrategy(), **options).fit(model, DataLoader(data))
            saved = [torch.load(it, weights_only=False) for it in self.folder.glob("*.ckpt")]
            return {it["global_step"]: it["state_dict"]["weight"].item() for it in saved}
        options = {"use_cpu": True, "max_steps": 8, "save_steps": 2, "max_grad_norm": 0}
        options |= {"optim": "sgd", "learning_rate": 1.0, "lr_scheduler_type": "constant"}
        options |= {"per_device_train_batch_size": 1, "dataloader_pin_memory": False}
        arguments = huggingface.TrainingArguments(str(self.folder), **options)
        Trainer(model, arguments, train_dataset=data, callbacks=[Epochs(), *self.callbacks]).train()
        files = self.folder.glob("checkpoint-*/model.safetensors")
        return {int(it.parent.name[-1]): load_file(it)["weight"].item() for it in files}


@pytest.mark.parametrize("library", ["huggingface", "lightning"])
def test_a_save_without_an_evaluation_is_made_up_for_once(stub, monkeypatch, tmp_path, library):
    """Step 4 ends an epoch, and its save must not see what the start of the next one has set."""
    saves, train = [], Plain(library, tmp_path / "out")
    train = train._replace(while_saving=lambda step, model: saves.append((step, model.epoch)))
    die_after_commit(monkeypatch, stub, 4, train)
    with trainer_faults.stopping_after(monkeypatch, stub, 6):
        train()
    assert train() == {2: 2, 4: 4, 6: 6, 8: 8}
    assert saves == [(2, None), (4, None), (6, 1), (8, 1)]


@pytest.mark.parametrize("error", [Dies, OSError])
def test_a_save_that_fails_is_still_owed_unless_the_script_is_at_fault(stub, tmp_path, error):
    def fail(step: int, _) -> None:
        if step == 2:
            raise error("no room")

    with pytest.raises(error):
        Plain("huggingface", tmp_path / "out", fail)()
    assert stub.followed_up == (1 if error is Dies else 2)


@SLOW
def test_an_epoch_without_a_validation_counts_once_for_an_early_stop(stub, monkeypatch, tmp_path):
    """The first save of that epoch's end has put the count into the records."""

    def train() -> int:
        stop = EarlyStopping("height_step", 0, 9, check_on_train_epoch_end=True)
        stop.best_score = torch.tensor(-1.0)
        Plain("lightning", folder, callbacks=(ModelCheckpoint(folder), stop))()
        return stop.wait_count

    folder = tmp_path / "out"
    with trainer_faults.stopping_after(monkeypatch, stub, 4), monkeypatch.context() as patch:
        patch.setattr(Records, "write", lambda *_, **__: None)
        patch.setattr(Records, "observing", lambda _: nullcontext())
        train()
    assert train() == 2


@pytest.mark.parametrize("hook", ["on_before_backward", "on_train_batch_end"])
def test_a_repeat_ranks_an_epoch_by_that_epochs_own_values(stub, monkeypatch, tmp_path, hook: str):
    class Model(pl.LightningModule):
        def training_step(model, *_):
            return -model.weight

        def on_train_epoch_end(model):
            model.log("lowest", min(heights))
            heights.clear()

        def configure_optimizers(model):
            return torch.optim.SGD(model.parameters(), 1.0)

    def train() -> dict:
        heights.clear()
        (model := Model()).weight = torch.nn.Parameter(torch.zeros(()))
        best = ModelCheckpoint(tmp_path / "out", "{step}", "lowest", save_top_k=-1)
        options = {"logger": False, "accelerator": "cpu", "default_root_dir": tmp_path / "out"}
        trainer = pl.Trainer(strategy=SparelineStrategy(), max_epochs=3, callbacks=best, **options)
        trainer.fit(model, DataLoader(torch.ones(2)))
        return {Path(path).stem: float(score) for path, score in best.best_k_models.items()}

    heights: list[int] = []
    setattr(Model, hook, lambda model, *_: heights.append(model.current_epoch))
    start = copy(stub)
    for step, other in (4, {"step=6": 2}), (6, {"step=4": 1}):
        die_after_commit(monkeypatch, stub, step, train)
        # A new process has no such list, and so no rank for that epoch.
        assert train() == {"step=2": 0, **other}
        vars(stub).update(vars(start))
        shutil.rmtree(tmp_path / "out")
    for stub.not_main_in in {4}, {6}, {2, 4, 6}:
        assert train() == {"step=2": 0, "step=4": 1, "step=6": 2}
        vars(stub).update(vars(start))
        shutil.rmtree(tmp_path / "out")


@pytest.mark.parametrize("library", ["huggingface", "lightning"])
@pytest.mark.parametrize("is_lost", [False, True])
def test_each_epoch_ends_once_in_a_group_that_is_not_the_main_one(
    stub, monkeypatch, tmp_path, library: str, is_lost: bool
):
    class Collect(pl.Callback if library == "lightning" else transformers.TrainerCallback):
        def on_before_backward(self, trainer, *_):
            steps.add(trainer.global_step + 1)

        def on_step_begin(self, args, state, control, **_):
            steps.add(state.global_step + 1)

        def on_train_epoch_end(self, *_, **__):
            epochs.append(set(steps))
            steps.clear()

        if library == "huggingface":
            on_epoch_end = on_train_epoch_end

    steps, epochs, stub.not_main_in = set(), [], {4}
    if not is_lost:  # The other group finishes that step.
        monkeypatch.setattr(
            Records, "_finish_previous_step", lambda it: it._run._loop.follow_up.end()
        )
    Plain(library, tmp_path / "out", callbacks=(Collect(),))()
    assert epochs == [{1, 2, 3, 4}, {5, 6, 7, 8}]


@pytest.mark.parametrize("step", [4, 8])
def test_an_epochs_end_that_raises_in_a_repeat_ends_no_process(stub, monkeypatch, tmp_path, step):
    class Lowest(transformers.TrainerCallback):
        def on_epoch_end(self, args, state, control, **_):
            min([] if state.global_step == step else [0])

    train = Plain("huggingface", tmp_path / "out")
    die_after_commit(monkeypatch, stub, step, train)
    assert train._replace(callbacks=(Lowest(),))() == {2: 2, 4: 4, 6: 6, 8: 8}


def test_a_loop_can_make_up_for_the_step_before_its_first_as_the_main_one(stub, monkeypatch):
    def train() -> list:
        torch.nn.init.zeros_((model := torch.nn.Linear(1, 1, bias=False)).weight)
        run, saved = spareline.Run(model, torch.optim.SGD(model.parameters(), 1.0)), []
        run.on_takeover = lambda: saved.append((run.current_step, model.weight.item(), run.is_main))
        for batch in run.batches(lambda _: torch.ones(1), steps=4):
            (-model(batch)).sum().backward()
            run.step()
        return saved

    with trainer_faults.stopping_after(monkeypatch, stub, 2):
        train()
    assert train() == [(2, 2, True)]


@pytest.mark.parametrize(("aim", "patience"), [(4, 2), (2, 2), (2, 1)])
def test_the_next_main_process_finishes_an_evaluation(
    stub, monkeypatch, tmp_path, train, aim: int, patience: int
):
    folder, left = tmp_path / "out", tmp_path / "left"

    def hang(step: int, _) -> None:
        if step == 4:
            shutil.copytree(folder, left)

    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        train(20, aim=aim, while_evaluating=hang, patience=9)
    shutil.rmtree(folder)
    left.rename(folder)
    assert train(20, aim=aim, patience=patience)[:3] == (aim + 2 * patience, 0, aim)


def test_an_evaluation_is_finished_after_a_replay_that_computes_its_step(
    stub, monkeypatch, tmp_path
):
    """The records have the loss that step 6 has logged, so its body does nothing in the replay."""
    climb, left = Climb(tmp_path / "out", 8, aim=6), tmp_path / "left"

    def die(step: int, _) -> None:
        if step == 6:
            shutil.copytree(climb.folder, left)

    with trainer_faults.stopping_after(monkeypatch, stub, 5):
        climb.huggingface()
    restored = copy(stub)
    with trainer_faults.stopping_after(monkeypatch, stub, 6):
        climb._replace(while_evaluating=die).huggingface()
    vars(stub).update(vars(restored), owed={6})
    shutil.rmtree(climb.folder)
    left.rename(climb.folder)
    assert climb.huggingface()[:3] == (8, 0, 6)


@pytest.mark.parametrize("hook", ["on_prediction_step", "on_step_end"])
def test_a_process_that_wakes_after_its_evaluation_calls_no_hook_for_it(
    stub, monkeypatch, tmp_path, hook: str
):
    """Only the main group calls these under Hugging Face, so they need not ask who is the main."""
    folder, calls = tmp_path / "out", []

    def lose_the_records(self, args, state, control, **_) -> None:
        if state.global_step == 4:
            shutil.rmtree(next(folder.glob("_spareline-*/claim-*")))

    class Export(transformers.TrainerCallback):
        def on_evaluate(self, args, state, control, **_):
            calls.append(state.global_step)

        on_save = on_evaluate

    setattr(Export, hook, lose_the_records)

    def prepare(trainer) -> None:
        trainer.add_callback(Export())
        save = trainer._save_checkpoint
        trainer._save_checkpoint = lambda *it: (calls.append(trainer.state.global_step), save(*it))

    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        Climb(folder, 8, aim=4).huggingface(prepare=prepare)
    assert calls == [2, 2, 2]


@pytest.mark.parametrize("is_declared", [False, True])
def test_a_block_around_an_evaluation_keeps_what_it_has_declared(
    stub, monkeypatch, tmp_path, is_declared: bool
):
    def prepare(trainer) -> None:
        def evaluate(plain=trainer.evaluate, **options):
            with trainer.run.evaluating(600) if is_declared else nullcontext():
                return plain(**options)

        trainer.evaluate = evaluate

    monkeypatch.setattr(spareline.Adapter, "waited_for_only_at_work", takes_back := MagicMock())
    Climb(tmp_path / "out", 4, aim=4).huggingface(prepare=prepare)
    assert takes_back.called != is_declared


def test_a_rank_that_has_evaluated_declares_no_time_until_all_have(monkeypatch, train):
    """A group is late only once all of its ranks are."""
    calls = MagicMock()
    monkeypatch.setattr(spareline.Adapter, "waited_for_only_at_work", calls.watch)
    monkeypatch.setattr(ranks, "wait_for_ranks", calls.meet)
    train(2, aim=2)
    assert [it[0] for it in calls.mock_calls[1:4]] == [
        "watch().__enter__",
        "meet",
        "watch().__exit__",
    ]


@NEEDS_GPU
def test_an_evaluation_declares_no_time_until_its_gpu_is_done(stub, monkeypatch, tmp_path):
    """Lightning only queues a batch's kernels. If one hung, the hooks would wait for it."""
    is_done = []

    def queue_a_long_kernel(*_) -> None:
        torch.cuda._sleep(1_000_000_000)

    @contextmanager
    def watch(_):
        yield
        is_done.append(torch.cuda.current_stream().query())

    monkeypatch.setattr(pl.LightningModule, "on_validation_batch_end", queue_a_long_kernel)
    monkeypatch.setattr(spareline.Adapter, "waited_for_only_at_work", watch)
    Climb(tmp_path / "out", 2, aim=2).lightning(accelerator="cuda", devices=1)
    assert is_done == [True]


@pytest.mark.parametrize(
    ("error", "is_repeated"),
    [
        (ZeroDivisionError(), False),
        (GroupBroken("a rank is gone"), True),
        (RuntimeError("CUDA error: uncorrectable ECC error encountered"), True),
    ],
)
def test_an_evaluation_that_raises_is_repeated_unless_the_script_is_at_fault(
    stub, tmp_path, train, error: Exception, is_repeated: bool
):
    def fail(step: int, _) -> None:
        if step == 4:
            raise error

    with pytest.raises(type(error)):
        train(8, aim=4, while_evaluating=fail)
    assert stub.followed_up == (3 if is_repeated else 4)


def test_an_evaluation_that_has_ended_two_processes_counts_once(stub, monkeypatch, tmp_path, train):
    folder, left, calls = tmp_path / "out", tmp_path / "left", []

    def evaluate(step: int, _) -> None:
        calls.append(step)
        if step == 4 and not left.exists():
            shutil.copytree(folder, left)

    for last_step in 4, 5:  # The first process ends in that evaluation, the second in its repeat.
        with trainer_faults.stopping_after(monkeypatch, stub, last_step):
            at_start = copy(stub)
            train(20, aim=2, patience=2, while_evaluating=evaluate)
        shutil.rmtree(folder)
        left.rename(folder)
    vars(stub).update(vars(at_start))
    assert train(20, aim=2, patience=2, while_evaluating=evaluate) == (6, 0, 2, [2])
    assert calls.count(4) == 3


@pytest.mark.parametrize(
    ("library", "silent"),
    [
        ("huggingface", "main"),
        ("huggingface", "save"),
        ("lightning", "main"),
        ("lightning", "other"),
    ],
)
def test_a_silent_evaluation_is_left_behind_and_costs_no_save(
    cluster: Cluster, library: str, silent: str
):
    options = "--groups 2 --min-groups 1 --spares 0 --coordinators 1 --set timeouts.late_max_s=3"
    script = Path(__file__).with_name("silent_evaluation_script.py")
    cluster.launch(options, script, cluster.out, library, silent)
    cluster.finish()
    assert (cluster.out / "woke").exists()
    assert json.loads((cluster.out / "result").read_text())[:3] == [10, 0, 4]


@pytest.mark.parametrize("save_last", [True, "link"])
def test_a_kill_in_the_last_save_leaves_no_older_last_checkpoint(
    stub, monkeypatch, tmp_path, save_last
):
    folder, copies = tmp_path / "out", []
    climb = Climb(folder, 4, aim=4, keep=2, save_last=save_last)

    def copying(change):
        def wrapper(*arguments, **options):
            change(*arguments, **options)
            copies.append(shutil.copytree(folder, tmp_path / f"copy-{len(copies)}", symlinks=True))

        return wrapper

    with trainer_faults.stopping_after(monkeypatch, stub, 3):
        climb.lightning()
    with trainer_faults.stopping_after(monkeypatch, stub, 4), monkeypatch.context() as patch:
        for name in "replace", "remove":
            patch.setattr(os, name, copying(getattr(os, name)))
        climb.lightning()
    killed = copy(stub)
    for left in copies:
        shutil.rmtree(folder)
        left.rename(folder)
        vars(stub).update(vars(killed))
        assert climb.lightning() == (4, 0, 4, [2, 4, 4])
        assert torch.load(folder / "last.ckpt", weights_only=False)["global_step"] == 4


def test_a_process_that_wakes_after_a_save_does_not_link_to_it(stub, monkeypatch, tmp_path):
    def pause(callback, trainer, metrics) -> None:
        plain(callback, trainer, metrics)
        with monkeypatch.context() as patch:
            patch.setattr(ModelCheckpoint, "_save_topk_checkpoint", plain)
            patch.setattr("spareline.run.Connection", successor.connect)
            climb.lightning()
        rank_zero_only.rank = 0

    climb = Climb(tmp_path / "out", 8, aim=8, keep=9, save_last="link")
    plain = ModelCheckpoint._save_topk_checkpoint
    with trainer_faults.stopping_after(monkeypatch, stub, 3):
        climb.lightning()
    successor = copy(stub)
    monkeypatch.setattr(ModelCheckpoint, "_save_topk_checkpoint", pause)
    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        climb.lightning()
    assert torch.load(climb.folder / "last.ckpt", weights_only=False)["global_step"] == 8


def test_a_process_that_wakes_in_a_save_changes_nothing(stub, monkeypatch, tmp_path, train):
    def files() -> dict:
        return {it: it.read_bytes() for it in (tmp_path / "out").rglob("*") if it.is_file()}

    def pause(step: int) -> None:
        if step == 4:
            with monkeypatch.context() as patch:
                patch.setattr(transformers.Trainer, "_save_checkpoint", PLAIN_SAVE)
                patch.setattr("spareline.run.Connection", successor.connect)
                assert train(8, aim=6) == (8, 0, 6, [6])
            left.update(files())

    with trainer_faults.stopping_after(monkeypatch, stub, 3):
        train(8, aim=6)
    successor, left = copy(stub), {}
    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        train(8, aim=6, while_saving=pause)
    assert left and files() == left


@pytest.mark.parametrize("is_new", [False, True], ids=["in the loop", "after it"])
def test_a_process_that_wakes_in_the_last_step_does_not_cost_its_save(
    stub, monkeypatch, tmp_path, train, is_new: bool
):
    def claim_and_die(step: int) -> None:
        if step == 4 and not woken:
            (claim,) = (tmp_path / "out").glob("_spareline-*/claim-*")
            woken.append(claim.rename(claim.with_name("claim-4-1")))

    woken = []
    if is_new:
        with trainer_faults.stopping_after(monkeypatch, stub, 4), monkeypatch.context() as patch:
            patch.setattr(Records, "catch_up", lambda *_: False)
            train(4, aim=4)
    assert train(4, aim=4, while_saving=claim_and_die) == (4, 0, 4, [4])
    assert woken


@pytest.mark.parametrize("steps", [8, 12], ids=["within them", "beyond them"])
def test_steps_that_were_lost_or_have_diverged_no_longer_count(stub, train, tmp_path, steps: int):
    """After `accept-loss`, the same steps of the log get other weights."""
    train(4, aim=8, keep=9)
    left = copy(stub)
    assert train(10, aim=8, keep=9) == (10, 0, 8, [2, 4, 6, 8, 10])
    vars(stub).update(vars(left))
    weights = [2, 4, 9, 14, 19, 24][: steps // 2]
    assert train(steps, aim=8, push=2.5, keep=9) == (steps, 1, 9, weights)
    assert len(list((tmp_path / "out/_abandoned").glob("step-*-lost-*/*"))) == 3


def test_lost_steps_no_longer_count_if_the_run_ends_before_them(stub, monkeypatch, train, tmp_path):
    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        train(10, aim=8, keep=9)
    left = copy(stub)
    assert train(10, aim=8, keep=9) == (10, 0, 8, [2, 4, 6, 8, 10])
    vars(stub).update(vars(left))
    found = train(5, aim=8, keep=9)
    assert found.steps == 5 and max(found.best_weight, *found.weights) <= 5


def test_steps_that_are_replayed_with_the_same_weights_still_count(stub, train, tmp_path):
    train(4, aim=8, keep=9)
    left = copy(stub)
    train(10, aim=8, keep=9)
    vars(stub).update(vars(left))
    assert train(12, aim=8, keep=9) == (12, 0, 8, [2, 4, 6, 8, 10, 12])
    assert not (tmp_path / "out/_abandoned").exists()


def test_a_process_that_wakes_in_a_save_to_a_url_changes_nothing(stub, monkeypatch, tmp_path):
    def train(**options) -> Result:
        return Climb(tmp_path / "out", 8, aim=6, url=url, **options).lightning("best")

    def pause(step: int) -> None:
        if step == 4:
            with monkeypatch.context() as patch:
                patch.setattr("spareline.run.Connection", successor.connect)
                assert train() == (8, 0, 6, [6])
            left.update(storage.cat(url, recursive=True, on_error="omit"))

    url, storage = f"memory://{tmp_path}", fsspec.filesystem("memory")
    with trainer_faults.stopping_after(monkeypatch, stub, 3):
        train()
    successor, left = copy(stub), {}
    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        train(while_saving=pause)
    assert len(left) == 1 and storage.cat(url, recursive=True, on_error="omit") == left


@pytest.mark.parametrize("loses_records", [False, True])
def test_a_new_host_ends_inside_an_epoch(stub, monkeypatch, tmp_path, loses_records: bool):
    """`EarlyStopping` and `ModelCheckpoint` then look at the metrics of the latest validation."""
    climb = Climb(tmp_path / "out", 7, aim=9, patience=5, keep=2)
    options = {"val_check_interval": 1.0, "min_steps": 4}
    with trainer_faults.stopping_after(monkeypatch, stub, 5):
        climb.lightning(**options)
    if loses_records:
        next(climb.folder.glob("*.records")).unlink()
        with pytest.raises(TypeError, match="NoneType"):  # It has trained, and has no best score.
            climb.lightning(**options)
        assert stub.step == 7
    else:
        assert climb.lightning(**options) == (7, 5, 4, [4, 7])


def test_an_asynchronous_checkpoint_is_whole_when_the_records_name_it(stub, tmp_path):
    climb = Climb(tmp_path / "out", 8, aim=6)
    assert climb.lightning(plugins=[AsyncCheckpointIO()]) == (8, 0, 6, [6])


def test_a_link_replaces_the_folder_of_a_sharded_checkpoint(tmp_path):
    """`last.ckpt` is a checkpoint of its own until the monitored metric has a value."""
    for name in "last.ckpt", "best.ckpt", "scratch":
        (tmp_path / name).mkdir()
    (staged := tmp_path / "scratch/last.ckpt").symlink_to("best.ckpt")
    Moves([(str(staged), str(tmp_path / "last.ckpt"))], str(staged.parent)).make()
    assert os.readlink(tmp_path / "last.ckpt") == "best.ckpt"


class OwnWriter(TorchCheckpointIO):
    def save_checkpoint(self, checkpoint, path, storage_options=None):
        torch.save(checkpoint, path)


class OwnReader(TorchCheckpointIO):
    def load_checkpoint(self, path, *_, **__):
        return torch.load(path)


@pytest.mark.parametrize("name", ["best", "{epoch}", "{distance:.1f}"])
@pytest.mark.parametrize("wrap", [lambda it: it, AsyncCheckpointIO], ids=["plain", "async"])
def test_a_writer_that_could_tear_the_best_checkpoint_is_refused(stub, tmp_path, name: str, wrap):
    (tmp_path / "out").mkdir()
    climb = Climb(tmp_path / "out", 8, aim=6)
    with pytest.raises(spareline.BadInputError, match=r"(?s)OwnWriter.*\{step\}"):
        climb.lightning(name, plugins=[wrap(OwnWriter())])
    assert stub.step == 0
    assert climb.lightning(name + "-{step}", plugins=[wrap(OwnWriter())]) == (8, 0, 6, [6])


def test_a_reader_of_the_scripts_own_does_not_write_in_place(stub, monkeypatch, tmp_path):
    def save(_, checkpoint, path, storage_options=None) -> None:
        assert "scratch" in path
        torch.save(checkpoint, path)

    monkeypatch.setattr(TorchCheckpointIO, "save_checkpoint", save)
    climb = Climb(tmp_path / "out", 8, aim=6)
    assert climb.lightning("best", plugins=[OwnReader()]) == (8, 0, 6, [6])
