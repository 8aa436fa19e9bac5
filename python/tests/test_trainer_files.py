"""Which process writes a trainer's files, where it writes them, and what a power cut leaves."""

import csv
import multiprocessing
import os
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from contextlib import suppress
from functools import partial
from pathlib import Path
from urllib.request import Request, urlopen

import lightning.pytorch as pl
import pytest
import torch
import transformers
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from moto.server import ThreadedMotoServer
from safetensors.torch import load_file, save_file
from torch.utils.data import DataLoader

import huggingface_script
import lightning_script
import spareline
import test_trainer_hooks
from cluster import Cluster
from cluster.power import Disk
from spareline.integrations import huggingface, start
from spareline.integrations.huggingface.checkpoints import replace_model
from spareline.integrations.kept_files import keeping_files
from spareline.integrations.lightning import SparelineStrategy
from spareline.integrations.start import Start
from test_trainer_records import Climb, stub  # noqa: F401
from trainer_faults import start_from_store, stopping_after

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:::lightning", "ignore:Detected call of")


def head_in(folder: Path) -> torch.Tensor:
    return load_file(folder / "model.safetensors")["lm_head.weight"].clone()


def lightning(root: Path, *callbacks, **changes) -> pl.Trainer:
    options = {"logger": False, "max_epochs": 1, "log_every_n_steps": 1, "accelerator": "cpu"}
    options |= {"default_root_dir": root, "callbacks": list(callbacks)}
    return pl.Trainer(strategy=SparelineStrategy(), **options | changes)


def logged_steps(root: Path) -> list[int]:
    rows = csv.DictReader((root / "version_0/metrics.csv").read_text().splitlines())
    return [int(it["step"]) for it in rows if it["train_loss"]]


def checkpoints(folder: Path) -> dict[str, bytes]:
    return {it.name: it.read_bytes() for it in folder.rglob("*.ckpt")}


def test_one_process_is_main_at_the_start_until_another_has_a_step(stub, tmp_path):
    (start := Start()).elect(str(tmp_path))
    rival = (
        "from spareline.integrations import start\n"
        f"start._status = lambda: dict(run_id='{stub.id:016x}', step=0)\n"
        f"(it := start.Start()).elect('{tmp_path}'); print(it.is_main)"
    )
    assert subprocess.check_output([sys.executable, "-c", rival]) == b"False\n"
    assert start.is_main
    (start.folder / "claim-1-1").mkdir()
    assert not start.is_main


def test_a_new_process_saves_no_model_in_the_hooks_of_earlier_steps(stub, monkeypatch, tmp_path):
    def train() -> None:
        class Save(transformers.TrainerCallback):
            def on_evaluate(self, args, state, control, **_):
                note(state.global_step)

            def on_train_begin(self, *_, **__):
                trainer.save_model(tmp_path / "latest")

            def on_epoch_begin(self, args, state, control, **_):
                trainer.save_model(tmp_path / "latest")

        options = {"max_steps": 16, "eval_on_start": True}
        (trainer := huggingface_script.build(huggingface, tmp_path, [Save()], **options)).train()

    evaluated: list[int] = []
    note = evaluated.append  # A new process would get a list that the hook names.
    with stopping_after(monkeypatch, stub, 14):
        train()
    of_step_12 = head_in(tmp_path / "latest")
    assert not of_step_12.equal(huggingface_script.build_model().lm_head.weight)
    train()
    assert head_in(tmp_path / "latest").equal(of_step_12)
    assert evaluated == [0, 5, 10, 15, 16]


def test_a_process_that_has_left_the_run_saves_no_model(stub, monkeypatch, tmp_path):
    def leave(*_, **__):
        raise spareline.RunExit(spareline.ExitReason.NO_FINAL_WEIGHTS)

    monkeypatch.setattr(spareline.Run, "train", leave)
    trainer = huggingface_script.build(huggingface, tmp_path, max_steps=2)
    with pytest.raises(spareline.RunExit):
        trainer.train()
    trainer.save_model()
    assert not (tmp_path / "model.safetensors").exists()


def test_one_process_saves_the_model_after_a_stop(cluster: Cluster):
    (script := cluster.out / "train.py").write_text(
        f"import os, sys; sys.path.append('{Path(__file__).parent}')\n"
        "from huggingface_script import build, huggingface\n"
        "trainer = build(huggingface, sys.argv[1], max_steps=100_000)\n"
        "try: trainer.train()\n"
        "finally: trainer.save_model(f'{sys.argv[1]}/by-{os.getpid()}')"
    )
    cluster.launch("--groups 2 --spares 0 --coordinators 1", script, cluster.out / "model")
    cluster.train(groups=2)
    cluster.stop()
    (saved,) = cluster.out.glob("model/by-*")
    assert head_in(saved).equal(cluster.export()["lm_head.weight"])


def test_start_hooks_write_once_and_a_new_process_keeps_the_metrics(stub, monkeypatch, tmp_path):
    class Begin(pl.Callback):
        def setup(self, trainer, module, stage):
            were_main.append(trainer.is_global_zero)

        def on_train_start(self, trainer, module):
            torch.nn.init.ones_(module.layers[0].bias)
            trainer.save_checkpoint(tmp_path / "initial.ckpt")

    def fit() -> None:
        trainer = lightning(tmp_path, Begin(), logger=CSVLogger(tmp_path, "", version=0))
        model = lightning_script.Classifier()
        trainer.validate(model, DataLoader(lightning_script.points(8), 8), verbose=False)
        lightning_script.fit(trainer, model)

    were_main: list[bool] = []
    with stopping_after(monkeypatch, stub, 5):
        fit()
    fit()
    assert were_main == [True, True, False, False]
    assert torch.load(tmp_path / "initial.ckpt")["state_dict"]["layers.0.bias"].eq(1).all()
    assert logged_steps(tmp_path) == list(range(24))


def test_a_run_from_the_store_keeps_the_metrics_in_its_folder(stub, monkeypatch, tmp_path):
    def fit() -> None:
        trainer = lightning(tmp_path, logger=CSVLogger(tmp_path, "", version=0))
        lightning_script.fit(trainer, lightning_script.Classifier())

    with stopping_after(monkeypatch, stub, 5):
        fit()
    start_from_store(monkeypatch, stub)
    fit()
    assert logged_steps(tmp_path) == list(range(24))


def test_the_best_checkpoint_stays_if_it_was_saved_before_its_evaluation(stub, tmp_path):
    def kept(library) -> list[str]:
        options = {"eval_strategy": "epoch", "save_steps": 4, "max_steps": 24}
        options |= {"metric_for_best_model": "step", "greater_is_better": False}
        trainer = huggingface_script.build(library, out := tmp_path / library.__name__, **options)
        trainer.compute_metrics = lambda _: {"step": trainer.state.global_step}
        trainer.train()
        assert trainer.state.best_model_checkpoint == str(out / "checkpoint-12")
        return sorted(it.name for it in out.glob("checkpoint-*"))

    assert kept(transformers) == kept(huggingface) == ["checkpoint-12", "checkpoint-24"]


@pytest.mark.parametrize("way", ["from the store", "a new command", "a new version", "a copy"])
def test_a_run_that_goes_on_in_another_folder_leaves_the_first(stub, monkeypatch, tmp_path, way):
    def fit(name: str, epochs: int) -> None:
        logger = way == "a new version" and CSVLogger(tmp_path, "", version=name)
        keep = ModelCheckpoint(None if logger else tmp_path / name, monitor="val_loss")
        keep.save_last = True
        root = tmp_path / name if way == "a copy" else tmp_path
        trainer = lightning(root, keep, max_epochs=epochs, logger=logger)
        lightning_script.fit(trainer, lightning_script.Classifier())

    with stopping_after(monkeypatch, stub, 26):
        fit("first", 2)
    before = checkpoints(tmp_path / "first")
    if way == "a copy":
        shutil.copytree(tmp_path / "first", tmp_path / "second")
    elif way == "a new command":
        monkeypatch.setattr("spareline.source.job._command_line", ["second"])
    else:
        start_from_store(monkeypatch, stub)
    fit("second", 2)
    assert len(before) == 2 and checkpoints(tmp_path / "first") == before
    assert {"epoch=1-step=48.ckpt", "last.ckpt"} <= checkpoints(tmp_path / "second").keys()


@pytest.mark.parametrize("is_stop", [False, True], ids=["an error", "a stop"])
def test_save_on_exception_saves(stub, monkeypatch, tmp_path, is_stop: bool):
    class Fail(pl.Callback):
        def on_train_batch_end(self, trainer, *_):
            assert is_stop or trainer.global_step < 26, "a mistake"

    keep = ModelCheckpoint(tmp_path, save_last="link", save_on_exception=True)
    fails = pytest.raises(AssertionError, match="a mistake")
    with stopping_after(monkeypatch, stub, 26) if is_stop else fails:
        trainer = lightning(tmp_path, keep, Fail(), max_epochs=2)
        lightning_script.fit(trainer, lightning_script.Classifier())
    assert torch.load(tmp_path / "last.ckpt")["global_step"] == 26


def test_the_checkpoints_and_their_records_survive_a_power_cut(tmp_path):
    disk = Disk(tmp_path)
    script = (
        "import pytest, trainer_faults, pathlib, test_trainer_records as records\n"
        f"trainer_faults.use_stub(pytest.MonkeyPatch(), '{tmp_path}')\n"
        f"records.Climb(pathlib.Path('{disk.path}/out'), 6, aim=2, keep=2).huggingface()"
    )
    command = [*disk.prefix, sys.executable, "-c", script]
    subprocess.run(command, cwd=Path(__file__).parent, check=True)
    files = [*disk.path.glob("out/checkpoint-*/*"), *disk.path.glob("out/*.records")]
    written = {it: it.read_bytes() for it in files}
    disk.cut_power()
    assert disk.path / "out/checkpoint-2/model.safetensors" in files
    assert {it: it.read_bytes() for it in files} == written


def test_a_trainer_built_after_training_saves(stub, monkeypatch, tmp_path):
    monkeypatch.setenv("SPARELINE_COORDINATORS", "127.0.0.1:1")
    monkeypatch.setenv("SPARELINE_SLOT", "g0r0")
    monkeypatch.setattr("spareline.integrations.start._verdicts", {}, raising=False)
    huggingface_script.build(huggingface, tmp_path, max_steps=2).train()
    huggingface_script.build(huggingface, tmp_path).save_model(tmp_path / "final")
    assert (tmp_path / "final/model.safetensors").exists()


def test_a_new_process_sees_the_first_evaluation_but_saves_nothing(stub, monkeypatch, tmp_path):
    class Baseline(transformers.TrainerCallback):
        def on_evaluate(self, args, state, control, metrics, model, **_):
            if state.global_step == 0:
                losses.append(metrics["eval_loss"])
                model.save_pretrained(tmp_path / f"baseline-{len(losses)}")

    losses: list[float] = []
    options = {"max_steps": 4, "eval_on_start": True}
    with stopping_after(monkeypatch, stub, 2):
        huggingface_script.build(huggingface, tmp_path, [Baseline()], **options).train()
    first = losses.pop()
    shutil.rmtree(tmp_path / "baseline-1")
    huggingface_script.build(huggingface, tmp_path, [Baseline()], **options).train()
    assert losses == [first]
    assert not list(tmp_path.glob("baseline-*"))


def test_a_new_main_process_keeps_what_rank_zero_opens(stub, monkeypatch, tmp_path):
    class Reporting(lightning_script.Classifier):
        def on_train_start(self):
            self.layers.register_forward_hook(lambda *_: None)
            if self.trainer.is_global_zero:
                self.report = tmp_path / "report"

    with stopping_after(monkeypatch, stub, 5):
        lightning_script.fit(lightning(tmp_path), Reporting())
    lightning_script.fit(lightning(tmp_path), model := Reporting())
    assert model.report == tmp_path / "report"
    assert len(model.layers._forward_hooks) == 1


def test_a_new_process_gets_rank_zeros_initial_statistics(stub, monkeypatch, tmp_path):
    class Normed(lightning_script.Classifier):
        def __init__(self):
            super().__init__()
            self.norm = torch.nn.BatchNorm1d(2, affine=False)

        def on_fit_start(self):
            if self.trainer.is_global_zero:
                self.norm(torch.ones(2, 2))

        def on_train_batch_start(self, *_):
            at_warmup.setdefault(self, int(self.norm.num_batches_tracked))

    at_warmup: dict[Normed, int] = {}
    with stopping_after(monkeypatch, stub, 5):
        lightning_script.fit(lightning(tmp_path), Normed())
    lightning_script.fit(lightning(tmp_path), Normed())
    assert list(at_warmup.values()) == [1, 1]


def test_a_new_command_keeps_the_folder_that_setup_names(stub, monkeypatch, tmp_path):
    class Keep(ModelCheckpoint):
        def setup(self, *args, **kwargs):
            self.dirpath = str(tmp_path / "saved")
            super().setup(*args, **kwargs)

    with stopping_after(monkeypatch, stub, 26):
        lightning_script.fit(
            lightning(tmp_path, Keep(), max_epochs=2), lightning_script.Classifier()
        )
    monkeypatch.setattr("spareline.source.job._command_line", ["second"])
    lightning_script.fit(lightning(tmp_path, Keep(), max_epochs=2), lightning_script.Classifier())
    assert list(checkpoints(tmp_path / "saved")) == ["epoch=1-step=48.ckpt"]


def test_nobody_is_main_before_a_continued_run_trains(stub, monkeypatch, tmp_path):
    with stopping_after(monkeypatch, stub, 2):
        huggingface_script.build(huggingface, tmp_path, max_steps=4).train()
    start_from_store(monkeypatch, stub)
    assert not Start().is_main


@pytest.mark.parametrize("train", [Climb.huggingface, Climb.lightning])
def test_a_process_with_another_folder_goes_on_in_the_first(stub, monkeypatch, tmp_path, train):
    with stopping_after(monkeypatch, stub, 3):
        train(Climb(tmp_path / "12-00", 8, aim=6))
    with suppress(KeyError):  # It looks for the best checkpoint in its own folder.
        train(Climb(tmp_path / "12-01", 8, aim=6))
    saved = [*tmp_path.glob("12-*/checkpoint-*"), *tmp_path.glob("12-*/*.ckpt")]
    assert [(it.parent.name, it.stem[-1]) for it in saved] == [("12-00", "6")]


@pytest.fixture
def bucket(monkeypatch):
    (server := ThreadedMotoServer("127.0.0.1", 0, verbose=False)).start()
    endpoint = "http://{}:{}".format(*server.get_host_and_port())
    urlopen(Request(f"{endpoint}/bucket", method="PUT")).close()
    settings = {"ENDPOINT_URL": endpoint, "ALLOW_HTTP": "true", "REGION": "us-east-1"}
    for name, value in (settings | {"ACCESS_KEY_ID": "a", "SECRET_ACCESS_KEY": "b"}).items():
        monkeypatch.setenv(f"AWS_{name}", value)
    yield "s3://bucket/runs"
    server.stop()


def test_another_machine_learns_the_first_folder_from_a_bucket(stub, monkeypatch, tmp_path, bucket):
    status, checkpoints = start._status, {"checkpoints": {"store_location": bucket}}
    monkeypatch.setattr(start, "_status", lambda: status() | checkpoints)
    with stopping_after(monkeypatch, stub, 3):
        Climb(tmp_path / "12-00", 8, aim=2).lightning()
    (tmp_path / "other-machine").mkdir()
    monkeypatch.setenv("SPARELINE_DIR", str(tmp_path / "other-machine"))
    with suppress(KeyError):  # It looks for the best checkpoint in its own folder.
        Climb(tmp_path / "12-01", 8, aim=2).lightning()
    saved = tmp_path.glob("12-*/*.ckpt")
    assert [(it.parent.name, it.stem[-1]) for it in saved] == [("12-00", "2")]


def test_a_save_that_is_cut_off_leaves_the_earlier_model(stub, monkeypatch, tmp_path):
    def tear(tensors, path, **_):
        Path(path).write_bytes(b"torn")
        raise KeyboardInterrupt

    (trainer := huggingface_script.build(huggingface, tmp_path, max_steps=1)).train()
    trainer.save_model(tmp_path / "best")
    monkeypatch.setattr("transformers.modeling_utils.safe_save_file", tear)
    with pytest.raises(KeyboardInterrupt):
        trainer.save_model(tmp_path / "best")
    assert head_in(tmp_path / "best").equal(trainer.model.lm_head.weight)


def test_a_new_process_overwrites_no_weights_in_its_first_evaluation(stub, monkeypatch, tmp_path):
    class Save(transformers.TrainerCallback):
        def on_evaluate(self, args, state, control, **_):
            self.cannot_be_passed_on = object()
            torch.save(step := torch.tensor(state.global_step), tmp_path / "best.pt")
            save_file({"step": step}, tmp_path / "best.safetensors")

    for step in 6, 7:
        with stopping_after(monkeypatch, stub, step):
            huggingface_script.build(huggingface, tmp_path, [Save()], eval_on_start=True).train()
    assert torch.load(tmp_path / "best.pt") == load_file(tmp_path / "best.safetensors")["step"] == 5


def test_no_process_begins_a_run_until_a_main_one_has_ended_its_start_hooks(
    stub, monkeypatch, tmp_path
):
    def restart(_: float) -> None:
        successors.append(main.let_main_join_first())

    (main := Start()).elect(str(tmp_path))
    monkeypatch.setenv("SPARELINE_SLOT", "spare")
    (spare := Start()).elect(str(tmp_path))
    successors: list[None] = []
    monkeypatch.setattr("spareline.integrations.start.time.sleep", restart)
    spare.let_main_join_first()
    assert len(successors) == 1


def test_a_repeated_start_hook_keeps_only_its_log(stub, monkeypatch, tmp_path):
    class Starting(lightning_script.Classifier):
        def setup(self, stage):
            self.factor = self.trainer.strategy.broadcast(0.5 * self.trainer.is_global_zero)

        def on_train_start(self):
            self.layers[2].bias.register_hook(lambda it: it * self.factor)
            is_main = self.trainer.is_global_zero
            self.file = (tmp_path / ("steps" if is_main else "dummy")).open("a", buffering=1)
            if is_main:
                self.examples = torch.ones(3)
                torch.save(self.layers[2].bias, tmp_path / "initial.pt")

        def training_step(self, *_):
            return self.layers[2].bias.sum()

        def on_train_batch_end(self, *_):
            print(self.global_step, file=self.file)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 1)

    stub.is_owed = False
    with stopping_after(monkeypatch, stub, 2):
        lightning_script.fit(lightning(tmp_path, max_steps=6), Starting())
    lightning_script.fit(lightning(tmp_path, max_steps=6), model := Starting())
    torch.testing.assert_close(model.layers[2].bias, torch.load(tmp_path / "initial.pt") - 3)
    assert (tmp_path / "steps").read_text().split() == list("123456")


def test_a_repeated_on_train_begin_adds_no_second_forward_hook(stub, monkeypatch, tmp_path):
    class Scale(transformers.TrainerCallback):
        def on_train_begin(self, args, state, control, model, **_):
            self.handle = model.lm_head.register_forward_hook(lambda *it: it[2] / 2)

    with stopping_after(monkeypatch, stub, 2):
        huggingface_script.build(huggingface, tmp_path, [Scale()], max_steps=4).train()
    trainer = huggingface_script.build(huggingface, tmp_path, [scale := Scale()], max_steps=4)
    trainer.train()
    assert list(trainer.model.lm_head._forward_hooks) == [scale.handle.id]


def test_a_kill_between_two_shards_of_a_save_leaves_one_model(monkeypatch, tmp_path):
    def save(value: float) -> None:
        for parameter in (model := huggingface_script.build_model()).parameters():
            torch.nn.init.constant_(parameter, value)
        write = partial(model.save_pretrained, max_shard_size=model.get_memory_footprint() // 2)
        replace_model(tmp_path, write, lambda: True, is_alone=True)

    def replace_and_load(*paths, replace=os.replace) -> None:
        replace(*paths)
        loaded = transformers.AutoModelForCausalLM.from_pretrained(tmp_path)
        found.append({it.mean().item() for it in loaded.parameters()})

    save(1)
    names, found = set(tmp_path.iterdir()), []
    monkeypatch.setattr(os, "replace", replace_and_load)
    save(2)
    assert found[-1] == {2} and all(it in ({1}, {2}) for it in found)
    assert set(tmp_path.iterdir()) == names


@pytest.mark.parametrize("way", ["clear", "rename", "move away", "overwrite"])
def test_a_new_process_destroys_no_file_in_its_first_evaluation(stub, monkeypatch, tmp_path, way):
    class Best(transformers.TrainerCallback):
        def on_evaluate(self, args, state, control, **_):
            self.cannot_be_passed_on = object()
            if way == "clear":
                shutil.rmtree(best)
            elif way == "move away":
                best.rename(tempfile.mkdtemp(dir=tmp_path))
            best.mkdir(exist_ok=way in ("rename", "overwrite"))
            with tempfile.TemporaryDirectory(dir=best) as scratch:
                (staged := Path(scratch, "step")).write_text(str(state.global_step))
                (os.replace if way == "rename" else shutil.copy)(staged, best / "step")

    (best := tmp_path / "best").mkdir()
    for step in 6, 7:
        with stopping_after(monkeypatch, stub, step):
            huggingface_script.build(huggingface, tmp_path, [Best()], eval_on_start=True).train()
    assert [it.read_text() for it in best.iterdir()] == ["5"]


def test_a_repeated_start_hook_clears_no_folder(stub, monkeypatch, tmp_path):
    class Fresh(transformers.TrainerCallback):
        def on_train_begin(self, args, state, control, **_):
            if state.is_world_process_zero:
                shutil.rmtree(exports, ignore_errors=True)
                exports.mkdir()

    exports = tmp_path / "exports"
    for step in 1, 2:
        with stopping_after(monkeypatch, stub, step):
            huggingface_script.build(huggingface, tmp_path, [Fresh()]).train()
        (exports / str(step)).touch()
    assert len(list(exports.iterdir())) == 2


@pytest.mark.parametrize("library", ["huggingface", "lightning"])
def test_a_repeated_start_hook_can_create_its_database_anew(stub, monkeypatch, tmp_path, library):
    def begin(callback, is_main: bool) -> None:
        if is_main:
            shutil.rmtree(folder, ignore_errors=True)
            folder.mkdir()
            torch.save(stub.step, folder / "first.pt")
            callback.log = sqlite3.connect(folder / "log.db", isolation_level=None)
            callback.log.executescript("pragma journal_mode=wal; create table log(step)")
            callback.log.execute(f"insert into log values ({stub.step})")

    class Logging(transformers.TrainerCallback, pl.Callback):
        def on_train_begin(self, args, state, control, **_):
            begin(self, state.is_world_process_zero)

        def on_fit_start(self, trainer, _):
            begin(self, trainer.is_global_zero)

    stub.is_owed, folder = False, tmp_path / "own"
    for step in 2, 4:
        with stopping_after(monkeypatch, stub, step):
            if library == "lightning":
                lightning_script.fit(lightning(tmp_path, Logging()), lightning_script.Classifier())
            else:
                huggingface_script.build(huggingface, tmp_path, [Logging()]).train()
        (folder / str(step)).touch()
    logs = [sqlite3.connect(it) for it in sorted(folder.glob("*log.db"))]
    assert [it.execute("select step > 0 from log").fetchall() for it in logs] == [[(0,)], [(1,)]]
    assert (folder / "2").exists() and torch.load(folder / "first.pt") == 0


@pytest.mark.parametrize("is_sharded", [False, True])
def test_a_new_main_process_has_what_setup_opens_on_rank_zero(
    stub, monkeypatch, tmp_path, is_sharded
):
    class Logging(pl.Callback):
        def setup(self, trainer, module, stage):
            if trainer.is_global_zero:
                self.file = (tmp_path / "fit").open("a", buffering=1)

        def on_train_batch_end(self, trainer, module, *_):
            if trainer.is_global_zero:
                print(trainer.global_step, end=module.separator, file=self.file, flush=True)

    class Preparing(pl.Callback):
        def setup(self, trainer, module, stage):
            self.stage = stage
            prepared.extend([stage] * trainer.is_global_zero)

    class Model(lightning_script.Classifier):
        def setup(self, stage):
            if self.trainer.is_global_zero:
                self.separator = ","

    stub.is_owed, prepared = False, []
    monkeypatch.setattr("spareline.training.adapter.Adapter.is_sharded", is_sharded)
    for step in 2, 4:
        with stopping_after(monkeypatch, stub, step):
            lightning_script.fit(lightning(tmp_path, Logging(), Preparing()), Model())
    assert ((tmp_path / "fit").read_text(), prepared) == ("1,2,3,4,", ["fit"])


@pytest.mark.parametrize("opens_log", [False, True])
def test_a_new_main_process_keeps_the_split_of_its_setup(stub, monkeypatch, tmp_path, opens_log):
    class Data(pl.LightningDataModule):
        file = None if opens_log else sys.stdout

        def setup(self, stage):
            self.split = object()
            splits.append(self.split)
            if stage == "test":
                self.test_set = []
            if self.trainer.is_global_zero:
                self.file = sys.stdout

        def train_dataloader(self):
            return DataLoader(torch.ones(4))

        def test_dataloader(self):
            return DataLoader(self.test_set)

        def teardown(self, stage):
            if self.trainer.is_global_zero:
                self.file.flush()

    splits: list[object] = []
    with stopping_after(monkeypatch, stub, 2):
        lightning(tmp_path).fit(test_trainer_hooks.Model(), Data())
    lightning(tmp_path).fit(test_trainer_hooks.Model(), data := Data())
    assert (data.split, len(splits)) == (splits[1], 2 + opens_log)


def test_a_process_that_a_repeated_hook_forks_may_remove_files(tmp_path):
    (uploaded := tmp_path / "uploaded").write_text("weights")
    with keeping_files(None):
        (uploader := multiprocessing.get_context("fork").Process(target=uploaded.unlink)).start()
    uploader.join()
    assert not uploaded.exists()


@pytest.mark.parametrize("way", ["rotate", "clear"])
def test_a_log_that_a_repeated_hook_could_not_move_is_continued(tmp_path, way: str):
    (log := tmp_path / "log").write_text("2,")
    (backup := tmp_path / "log.1").write_text("1,")
    with keeping_files(None):
        log.replace(backup) if way == "rotate" else shutil.rmtree(tmp_path)
        file = log.open("w")
    with file:
        file.write("3,")
    assert backup.read_text() + log.read_text() == "1,2,3,"
