"""The trainers compute and report what they do under DDP."""

from copy import copy

import pytest
import torch
import transformers
from torch.utils.data import DataLoader
from torchmetrics.classification import MulticlassConfusionMatrix

import huggingface_script
import lightning_script
from spareline.integrations import huggingface
from spareline.integrations.lightning import SparelineStrategy, synced
from spareline.integrations.lightning.logs import HeldLogs
from test_trainer_evaluations import shared  # noqa: F401
from test_trainer_records import stub  # noqa: F401

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:::lightning", "ignore:Detected call of")


def test_only_the_last_micro_batch_syncs_its_gradients(stub, tmp_path):
    def train(library) -> dict:
        class Penalized(library.Trainer):
            def compute_loss(self, model, *args, **options):
                penalty = model.lm_head.weight.square().sum() * self.accelerator.sync_gradients
                return super().compute_loss(model, *args, **options) + penalty

        options = {"max_steps": 3, "train_sampling_strategy": "sequential", "trainer": Penalized}
        options |= {"eval_strategy": "no", "save_strategy": "no"}
        trainer = huggingface_script.build(library, tmp_path / library.__name__, **options)
        trainer.train()
        return trainer.model.state_dict()

    torch.testing.assert_close(train(huggingface), train(transformers), atol=1e-5, rtol=0)


@pytest.mark.filterwarnings("ignore:`late` is an estimate")
def test_synced_values_are_matched_by_name_and_weighted(stub, monkeypatch, tmp_path):
    class Logging(lightning_script.Classifier):
        def training_step(self, batch, batch_idx):
            options = {"on_step": True, "on_epoch": True, "sync_dist": True}
            if batch_idx == 0:
                self.log("rare", 100.0, batch_size=1, **options)
            self.log("mean", float(batch_idx), batch_size=1, **options)
            self.log("sum", 1.0, reduce_fx="sum", **options)
            return super().training_step(batch, batch_idx)

        def on_train_epoch_end(self):
            self.log("late", 4.0, reduce_fx="sum", sync_dist=True)

    def with_another_group(logs: HeldLogs) -> dict:
        values = {"rare": (40, 1), "unknown": (7, 1), "mean": (9, 3), "sum": (5, None)}
        theirs = {
            f"training_step.{name}": [synced.Entry(torch.tensor(value), weight, 1)]
            for name, (value, weight) in values.items()
        }
        own = end_pass(logs)
        other = copy(logs._table).pack(theirs)
        return {"logged": own["logged"] + other, "batches": own["batches"] * 2}

    end_pass = HeldLogs.end_pass
    monkeypatch.setattr(HeldLogs, "end_pass", with_another_group)
    trainer = lightning_script.build(SparelineStrategy(), tmp_path, max_steps=2)
    lightning_script.fit(trainer, Logging())
    expected = {"rare_step": 40, "rare_epoch": 60, "mean_step": 6, "mean_epoch": (6 + 54) / 10}
    expected |= {"sum_step": 6, "sum_epoch": 14, "late": 8}
    assert {it: float(trainer.callback_metrics[it]) for it in expected} == expected


@pytest.mark.parametrize("kept_in", ["a metric", "a list", "a file"])
def test_what_a_validation_keeps_has_all_batches(shared, tmp_path, kept_in: str):
    class Keeping(lightning_script.Classifier):
        def validation_step(self, batch, batch_idx):
            super().validation_step(batch, batch_idx)
            self.keep(batch[1])

    def write(_, labels) -> None:
        with file.open("a") as text:
            text.write("x" * len(labels))

    Keeping.keep = {
        "a metric": lambda self, labels: self.confusion.update(labels, labels),
        "a list": lambda self, labels: self.labels.extend(labels.tolist()),
        "a file": write,
    }[kept_in]
    (file := tmp_path / "labels").touch()
    model = Keeping()
    model.confusion, model.labels = MulticlassConfusionMatrix(3), []
    options = {"max_steps": 12, "num_sanity_val_steps": 0}
    lightning_script.fit(lightning_script.build(SparelineStrategy(), tmp_path, **options), model)
    assert model.confusion.confmat.sum() + len(model.labels) + len(file.read_text()) == 16
    assert not shared


def test_a_limit_of_batches_counts_for_each_group(stub, monkeypatch, tmp_path):
    monkeypatch.setattr("spareline.integrations.lightning.strategy.known_groups", lambda: 3)
    options = {"max_steps": 12, "limit_val_batches": 2}
    trainer = lightning_script.build(SparelineStrategy(), tmp_path, **options)
    loader = DataLoader(lightning_script.points(), lightning_script.BATCH_SIZE)
    trainer.fit(model := lightning_script.Classifier(), loader, loader)
    assert trainer.num_val_batches == [6]
    trainer.validate(model, loader, verbose=False)
    assert trainer.num_val_batches == [6]


def test_a_sharded_checkpoint_of_an_optimizer_without_state(cluster, request):
    (script := cluster.out / "train.py").write_text(
        f"import sys; sys.path.append('{request.path.parent}')\n"
        "from lightning_script import *\n"
        "Sharded.configure_optimizers = lambda it: torch.optim.SGD(it.parameters(), 0.1)\n"
        "fit(build(SparelineModelParallelStrategy(), sys.argv[1], max_steps=6), Sharded())"
    )
    cluster.launch(
        "--groups 1 --hosts-per-group 2 --spares 0 --coordinators 1", script, cluster.out
    )
    cluster.finish()
    assert list(cluster.out.glob("lightning_logs/*/checkpoints/*step=6.ckpt/.metadata"))


@pytest.mark.parametrize("accumulation", [1, 2])
def test_many_synced_means_keep_their_weights(stub, tmp_path, accumulation: int):
    class Logging(lightning_script.Classifier):
        def training_step(self, batch, batch_idx):
            values = {f"mean{it}": float(batch_idx) for it in range(40)}
            options = {"on_step": True, "on_epoch": True, "sync_dist": True}
            self.log_dict(values, batch_size=1 + 2 * batch_idx, **options)
            for value in 1.0, 2.0:
                self.log("twice", value, sync_dist=True)
            return super().training_step(batch, batch_idx)

    options = {"max_steps": 2 // accumulation, "accumulate_grad_batches": accumulation}
    trainer = lightning_script.build(SparelineStrategy(), tmp_path, **options)
    lightning_script.fit(trainer, Logging())
    expected = {"mean0_step": 1, "mean0_epoch": 0.75, "twice": 2}
    assert {it: float(trainer.callback_metrics[it]) for it in expected} == expected
