"""The script's own code must find a trainer's data as it does under DDP."""

import lightning.pytorch as pl
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset, random_split

import lightning_script as script
from spareline.integrations.batches import TrainingData
from spareline.integrations.lightning import SparelineStrategy
from test_trainer_records import stub  # noqa: F401

pytestmark = [pytest.mark.filterwarnings("ignore:::lightning"), pytest.mark.usefixtures("stub")]


class Splitting(pl.LightningDataModule):
    def __init__(self) -> None:
        super().__init__()
        self.splits = []

    def setup(self, stage):
        self.train, self.held_out = random_split(script.points(), [80, 16])
        self.splits.append(self.held_out.indices)

    def train_dataloader(self):
        return DataLoader(self.train, script.BATCH_SIZE)

    def val_dataloader(self):
        return DataLoader(self.held_out, script.BATCH_SIZE)


def test_every_stage_draws_the_split_that_was_trained_on(monkeypatch, tmp_path):
    monkeypatch.setenv("PL_GLOBAL_SEED", "0")
    model, data = script.Classifier(), Splitting()
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2)
    trainer.fit(model, data)
    trainer.validate(model, data)
    script.build(SparelineStrategy(), tmp_path).validate(model, data)
    assert data.splits == [data.splits[0]] * 3

    monkeypatch.setenv("PL_GLOBAL_SEED", "1")
    trainer.validate(model, data)
    assert data.splits[-1] != data.splits[0]


class Counting(IterableDataset):
    reads = 0

    def __iter__(self):
        self.reads += 1
        return iter(range(24))


@pytest.mark.parametrize("dataset", [range(24), Counting()], ids=["indexed", "stream"])
def test_a_hook_reads_one_ranks_share_of_the_training_data(monkeypatch, dataset):
    monkeypatch.setenv("SPARELINE_GROUPS", "2")
    monkeypatch.setattr("spareline.world._told", set())
    samples = torch.cat(list(TrainingData(DataLoader(dataset, 4), accumulation=1, ranks=1)))
    assert len(samples) == len(samples.unique()) == 12 and samples.max() >= 16
    assert not getattr(dataset, "reads", 0)


def test_lightning_itself_reads_no_training_batch(monkeypatch, tmp_path):
    monkeypatch.setattr(Counting, "__iter__", lambda _: iter(script.points()))
    monkeypatch.setattr(TrainingData, "_share", lambda _: pytest.fail("read"), raising=False)
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2, val_check_interval=2)
    script.fit(trainer, script.Classifier(), DataLoader(Counting(), script.BATCH_SIZE))
