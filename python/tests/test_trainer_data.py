"""The script's own code must find a trainer's data as it does under DDP."""

import csv

import lightning.pytorch as pl
import pytest
import torch
from datasets import Dataset
from datasets.distributed import split_dataset_by_node
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset, random_split

import lightning_script as script
import spareline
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


@pytest.mark.parametrize("operation", ["sum", torch.distributed.ReduceOp.SUM])
def test_a_start_hooks_sum_over_one_groups_samples_is_refused(monkeypatch, tmp_path, operation):
    class Summing(script.Classifier):
        def on_train_start(self):
            own = torch.tensor(sum(len(it[0]) for it in self.trainer.train_dataloader))
            assert self.trainer.strategy.reduce(own, reduce_op="mean") == own
            self.trainer.strategy.reduce(own, reduce_op=operation)

    monkeypatch.setenv("SPARELINE_GROUPS", "2")
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2)
    with pytest.raises(spareline.BadInputError, match="covers one group"):
        script.fit(trainer, Summing(), DataLoader(script.points(), script.BATCH_SIZE))


def test_lightnings_own_sums_may_follow_a_read_of_the_training_loader(monkeypatch, tmp_path):
    class Reading(script.Classifier):
        def on_fit_start(self):
            self.trainer.fit_loop.setup_data()
            assert list(self.trainer.train_dataloader)

        def on_train_start(self):
            raise InterruptedError

    monkeypatch.setenv("SPARELINE_GROUPS", "2")
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2)
    data = DataLoader(script.points(), script.BATCH_SIZE)
    with pytest.raises(InterruptedError):
        trainer.fit(Reading(), data, data)


def test_lightning_itself_reads_no_training_batch(monkeypatch, tmp_path):
    monkeypatch.setattr(Counting, "__iter__", lambda _: iter(script.points()))
    monkeypatch.setattr(TrainingData, "_share", lambda _: pytest.fail("read"), raising=False)
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2, val_check_interval=2)
    script.fit(trainer, script.Classifier(), DataLoader(Counting(), script.BATCH_SIZE))


class ByRank(script.Classifier):
    def train_dataloader(self):
        assert not self.trainer.is_global_zero
        return self._own(script.points())

    def val_dataloader(self):
        return self._own(script.points(16))

    def _own(self, data):
        sampler = DistributedSampler(data, self.trainer.world_size, self.global_rank)
        return DataLoader(data, script.BATCH_SIZE, sampler=sampler)

    def on_sanity_check_start(self):
        assert self.global_rank == 1


def test_a_process_that_is_not_the_main_one_may_split_by_its_rank(monkeypatch, tmp_path):
    monkeypatch.setenv("SPARELINE_SLOT", "g1r0")
    monkeypatch.setattr("spareline.integrations.start.Start.await_note", lambda *_: None)
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2)
    trainer.fit(ByRank())
    assert trainer.global_step == 2


def test_a_split_by_node_in_a_world_of_one_leaves_a_stream_whole(monkeypatch):
    monkeypatch.setenv("SPARELINE_GROUPS", "1")
    whole = Dataset.from_dict({"id": range(8)}).to_iterable_dataset(num_shards=2)
    loader = DataLoader(split_dataset_by_node(whole, rank=1, world_size=1), 8)
    (batch,) = TrainingData(loader, accumulation=1, ranks=1)
    assert batch["id"].tolist() == list(range(8))


def test_what_the_first_epochs_start_logs_is_kept(tmp_path):
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2)
    script.fit(trainer, script.Classifier("epoch"))
    with (tmp_path / "lightning_logs/version_0/metrics.csv").open() as file:
        assert [row["step"] for row in csv.DictReader(file) if row["lr-AdamW"]] == ["0"]


class Tallied(torch.utils.data.Dataset):
    def __init__(self) -> None:
        self.points, self.reads = script.points(), 0

    def __len__(self):
        return len(self.points)

    def __getitem__(self, index):
        self.reads += 1
        return self.points[index]


def test_a_dataset_may_count_what_a_hook_reads(tmp_path):
    class Peeking(pl.Callback):
        def on_train_batch_end(self, trainer, *_):
            next(iter(trainer.train_dataloader))

    trainer = script.build(SparelineStrategy(), tmp_path, [Peeking()], max_steps=2)
    script.fit(trainer, script.Classifier(), DataLoader(Tallied(), script.BATCH_SIZE))
    assert trainer.global_step == 2


@pytest.mark.parametrize("kind", [Tallied, Counting], ids=["indexed", "stream"])
def test_the_trainers_training_loader_can_be_evaluated(monkeypatch, tmp_path, kind):
    monkeypatch.setattr(Counting, "__iter__", lambda _: iter(script.points()))
    trainer = script.build(SparelineStrategy(), tmp_path, max_steps=2, val_check_interval=2)
    script.fit(trainer, model := script.Classifier(), own := DataLoader(kind(), script.BATCH_SIZE))
    assert trainer.validate(model, trainer.train_dataloader) == trainer.validate(model, own) != [{}]
