"""Lightning's `on_train_batch_end` sees and counts what it would without Spareline."""

import lightning.pytorch as pl
import pytest
import torch
from torch.utils.data import DataLoader
from torchmetrics import CatMetric, SumMetric

import spareline
from spareline.integrations import at_commit
from spareline.integrations.lightning import SparelineStrategy
from test_trainer_hooks import Model
from test_trainer_records import stub  # noqa: F401

pytestmark = [pytest.mark.filterwarnings("ignore:::lightning"), pytest.mark.usefixtures("stub")]


def fit(folder, model: Model, *callbacks: pl.Callback) -> None:
    """Two epochs of three steps, each of two micro-batches."""
    options = {"logger": False, "accelerator": "cpu", "default_root_dir": folder, "max_epochs": 2}
    options |= {"accumulate_grad_batches": 2, "limit_val_batches": 0, "callbacks": list(callbacks)}
    pl.Trainer(strategy=SparelineStrategy(), **options).fit(model, DataLoader(range(6)))


def test_the_applied_gradient_is_there_in_the_commit_and_after_it(tmp_path):
    class Importance(pl.Callback):
        @at_commit
        def on_train_batch_end(self, trainer, model, *_):
            model.importance += model.weight.grad or 0

    class Logging(pl.Callback):
        def on_train_batch_end(self, trainer, model, outputs, batch, index):
            seen.extend([model.weight.grad] * (index % 2))

    seen, model = [], Model()
    model.register_buffer("importance", torch.zeros(()))
    fit(tmp_path, model, Importance(), Logging())
    assert (model.importance, seen) == (-6, [-1] * 6)


def test_a_pass_that_is_thrown_away_is_in_no_count_and_no_list(tmp_path):
    class Counting(pl.Callback):
        batches = 0

        def on_train_batch_end(self, *_):
            self.batches += 1

    class Collecting(Model):
        def training_step(self, *_):
            self.outputs.append((loss := super().training_step()).detach())
            return loss

        def on_train_epoch_end(self):
            lengths.append(len(self.outputs))
            self.outputs.clear()

    lengths, model = [], Collecting()
    model.outputs = []
    fit(tmp_path, model, counting := Counting())
    assert (counting.batches, lengths) == (12, [6, 6])


def test_nor_is_it_in_the_modules_metrics(tmp_path):
    class Counting(Model):
        def training_step(self, *_):
            self.total(2.0)
            self.seen.update(1.0)
            return super().training_step()

    model = Counting()
    model.total, model.seen = SumMetric(), CatMetric()
    fit(tmp_path, model)
    assert (model.total.compute(), len(model.seen.compute())) == (24, 12)


@pytest.mark.parametrize("is_metric", [False, True])
def test_a_count_in_the_module_that_training_reads_is_refused(tmp_path, is_metric: bool):
    class Counting(Model):
        def training_step(self, *_):
            if is_metric:
                self.total.update(1.0)
            else:
                self.batches += 1
            return super().training_step() * (self.total.compute() if is_metric else self.batches)

    model = Counting()
    model.batches, model.total = 0, SumMetric()
    with pytest.raises(spareline.BadInputError, match="differ"):
        fit(tmp_path, model)


def test_a_set_up_at_first_use_happens_once(tmp_path):
    class Logging(pl.Callback):
        file = None

        def on_train_batch_end(self, *_):
            if self.file is None:
                self.file, self.lines = (tmp_path / "log").open("x"), 0
            self.lines += self.file.write("\n")

    fit(tmp_path, Model(), logging := Logging())
    logging.file.close()
