"""The trainers split an evaluation over the groups, where its result stays the same."""

import json

import datasets
import pytest
import torch
import transformers
from torch.utils.data import DataLoader

import huggingface_script
import lightning_script
from cluster import Cluster
from spareline.integrations import huggingface
from spareline.integrations.lightning import SparelineStrategy
from spareline.training.shared_evaluation import SharedEvaluation
from trainer_faults import use_stub


@pytest.fixture
def shared(monkeypatch, tmp_path):
    """One process does the parts of three groups. This gets the name of each evaluation."""
    use_stub(monkeypatch, tmp_path)
    names, total = [], SharedEvaluation._total

    def in_three_parts(self, name, function, parts, *steps):
        names.append(name)
        return total(self, name, function, 3, *steps)

    monkeypatch.setattr(SharedEvaluation, "_total", in_three_parts)
    for module in "huggingface.evaluation", "lightning.validation":
        monkeypatch.setattr(f"spareline.integrations.{module}.data_parallel_size", lambda _: 3)
    yield names
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()


@pytest.mark.parametrize("has_metrics", [False, True])
def test_hugging_face_logs_what_the_plain_trainer_does(shared, tmp_path, has_metrics: bool):
    samples = [huggingface_script.Tokens()[index] for index in range(23)]
    for sample in samples[3:6]:  # This batch's loss is NaN, and is left out.
        sample["labels"].fill_(-100)

    def evaluations(library) -> dict:
        options = {"max_steps": 5, "per_device_eval_batch_size": 3, "metric_for_best_model": None}
        options["learning_rate"] = 0.0  # The two shuffle the training samples differently.
        trainer = huggingface_script.build(library, tmp_path / library.__name__, **options)
        trainer.eval_dataset = {"long": samples, "short": datasets.Dataset.from_list(samples[6:10])}
        if has_metrics:
            trainer.compute_metrics = lambda it: {"median_loss": sorted(it.label_ids[:, -1])[1]}
        trainer.train()
        history = trainer.state.log_history
        return {k: it[k] for it in history for k in it if k[:4] == "eval" and k[-4:] == "loss"}

    expected = evaluations(transformers)
    assert len(expected) == 2 + 2 * has_metrics
    assert evaluations(huggingface) == pytest.approx(expected, rel=1e-6)
    assert len(shared) == (0 if has_metrics else 2)


class Normalized(lightning_script.Classifier):
    def __init__(self) -> None:
        super().__init__()
        self.layers.insert(0, torch.nn.BatchNorm1d(6))

    def validation_step(self, batch, batch_idx):
        super().validation_step(batch, batch_idx)
        self.log("val_batches", 2.0**batch_idx, reduce_fx="sum")


class Largest(Normalized):
    FROM_BATCH = 0

    def validation_step(self, batch, batch_idx):
        super().validation_step(batch, batch_idx)
        if batch_idx >= self.FROM_BATCH:
            self.log("val_largest", batch[0].max(), reduce_fx="max")
            self.log("val_later", 1.0, reduce_fx="sum")


class Later(Largest):
    FROM_BATCH = 4


class Collecting(Normalized):
    def on_validation_start(self):
        self.labels = []

    def validation_step(self, batch, batch_idx):
        super().validation_step(batch, batch_idx)
        self.labels += batch[1].tolist()

    def on_validation_epoch_end(self):
        self.log("val_samples", float(len(self.labels)))


@pytest.mark.parametrize(
    ("module", "is_split"),
    [(Normalized, True), (Later, True), (Largest, False), (Collecting, False)],
)
def test_lightning_logs_what_one_process_does(shared, tmp_path, module: type, is_split: bool):
    def metrics(strategy, name: str) -> dict:
        options = {"max_epochs": 2, "max_steps": -1, "limit_val_batches": 8}
        trainer = lightning_script.build(
            strategy, tmp_path / name, use_distributed_sampler=False, **options
        )
        loader = DataLoader(lightning_script.points(), lightning_script.BATCH_SIZE)
        trainer.fit(module(), loader, DataLoader(lightning_script.points(23, seed=1), 3))
        return {k: float(v) for k, v in trainer.callback_metrics.items() if k.startswith("val_")}

    expected = metrics("auto", "plain")
    assert metrics(SparelineStrategy(), "ours") == pytest.approx(expected, rel=1e-5)
    assert expected["val_batches"] == 255 and len(shared) == 2 * is_split


MEETING = """
import os, sys, time
from pathlib import Path
sys.path.insert(0, sys.argv[2])
import huggingface_script
from spareline.integrations import huggingface

class Meeting(huggingface_script.Tokens):
    def __getitem__(self, index):
        (out / f"began-{os.getpid()}").touch()
        while len(list(out.glob("began-*"))) < 2:
            time.sleep(0.05)
        return super().__getitem__(index)

out = Path(sys.argv[1])
options = {"max_steps": 6, "eval_strategy": "epoch", "per_device_eval_batch_size": 2}
trainer = huggingface_script.build(huggingface, out / "model", save_strategy="no", **options)
trainer.eval_dataset = Meeting(9)
trainer.train()
trainer.save_state()
print(trainer.evaluate()["eval_loss"], file=open(out / "alone", "w"), flush=True)
"""


def test_two_groups_evaluate_at_the_same_time_under_hugging_face(cluster: Cluster, request):
    (script := cluster.out / "meeting.py").write_text(MEETING)
    options = "--groups 2 --min-groups 2 --coordinators 1"
    cluster.launch(options, script, cluster.out, request.path.parent)
    cluster.finish()
    history = json.loads((cluster.out / "model/trainer_state.json").read_text())["log_history"]
    alone = float((cluster.out / "alone").read_text())
    assert [it["eval_loss"] for it in history if "eval_loss" in it] == pytest.approx([alone])


def test_a_main_group_that_hangs_in_its_share_costs_no_save(cluster: Cluster, request):
    options = "--groups 2 --min-groups 1 --spares 0 --coordinators 1 --set timeouts.late_max_s=3"
    script = request.path.with_name("silent_evaluation_script.py")
    cluster.launch(options, script, cluster.out, "shared", "main")
    cluster.finish()
    assert (cluster.out / "woke").exists()
    assert json.loads((cluster.out / "result").read_text())[:3] == [10, 0, 4]
