"""A small classifier under Lightning, with the usual callbacks, metrics and schedulers."""

import sys
from pathlib import Path

import lightning.pytorch as pl
import torch
from lightning.pytorch.callbacks import EMAWeightAveraging, LearningRateMonitor, ModelCheckpoint
from lightning.pytorch.loggers import CSVLogger
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, TensorDataset
from torchmetrics import Accuracy

import trainer_faults
from spareline.integrations.lightning import SparelineModelParallelStrategy, SparelineStrategy

SAMPLES, BATCH_SIZE, ACCUMULATION = 96, 4, 2


def points(samples: int = SAMPLES, seed: int = 0) -> TensorDataset:
    inputs = torch.randn(samples, 6, generator=torch.Generator().manual_seed(seed))
    return TensorDataset(inputs, inputs[:, :3].argmax(1))


class Classifier(pl.LightningModule):
    def __init__(self, interval: str = "step", rate: float = 3e-3) -> None:
        super().__init__()
        self.save_hyperparameters()
        torch.manual_seed(0)
        self.layers = nn.Sequential(nn.Linear(6, 10), nn.Tanh(), nn.Linear(10, 3))
        self.train_accuracy = Accuracy("multiclass", num_classes=3)
        self.val_accuracy = Accuracy("multiclass", num_classes=3)

    def training_step(self, batch, batch_idx):
        logits = self.layers(batch[0])
        loss = cross_entropy(logits, batch[1])
        self.train_accuracy(logits, batch[1])
        self.log("train_loss", loss, sync_dist=True)
        self.log("train_accuracy", self.train_accuracy, on_step=False, on_epoch=True)
        return loss

    def validation_step(self, batch, batch_idx):
        logits = self.layers(batch[0])
        self.val_accuracy(logits, batch[1])
        self.log("val_loss", cross_entropy(logits, batch[1]), sync_dist=True)
        self.log("val_accuracy", self.val_accuracy)

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=self.hparams.rate, eps=1e-4)
        steps = self.trainer.estimated_stepping_batches
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, steps)
        schedule = {"scheduler": scheduler, "interval": self.hparams.interval}
        return {"optimizer": optimizer, "lr_scheduler": schedule}


class Sharded(Classifier):
    def configure_model(self) -> None:
        fully_shard(self.layers, mesh=self.device_mesh["data_parallel"])


def build(strategy, out: Path, callbacks=(), **changes) -> pl.Trainer:
    options = {
        "accumulate_grad_batches": ACCUMULATION,
        "gradient_clip_val": 0.5,
        "log_every_n_steps": 1,
        "max_steps": 10_000,
        "enable_model_summary": False,
    }
    best = ModelCheckpoint(monitor="val_loss", save_top_k=2)
    return pl.Trainer(
        strategy=strategy,
        accelerator="cpu",
        default_root_dir=out,
        logger=CSVLogger(out),
        callbacks=[RawWeights(), best, LearningRateMonitor(), *callbacks],
        **options | changes,
    )


def fit(trainer: pl.Trainer, model: pl.LightningModule, loader=None, *, shuffle=False) -> None:
    if loader is None:
        loader = DataLoader(points(), BATCH_SIZE, shuffle=shuffle)
    trainer.fit(model, loader, DataLoader(points(16, seed=1), 8))


class RawWeights(pl.Callback):
    """Keeps the final weights, before a later callback replaces them with their average."""

    def on_train_end(self, trainer, module):
        state = trainer.strategy.lightning_module_state_dict()
        if trainer.is_global_zero:
            torch.save(state, Path(trainer.default_root_dir) / "raw.pt")


class Finish(pl.Callback):
    def __init__(self, out: Path) -> None:
        self.out = out

    def on_train_batch_end(self, trainer, module, outputs, batch, batch_idx):
        if batch_idx % ACCUMULATION == ACCUMULATION - 1:
            trainer.should_stop = trainer.strategy.broadcast(trainer_faults.should_finish(self.out))

    def on_train_end(self, trainer, module):
        if trainer.world_size == 1:
            trainer_faults.save_replica(self.out, module)
            trainer_faults.die_once(self.out)


def main(out: Path, sharded: str = "") -> None:
    if sharded:
        model, strategy = (
            Sharded(),
            SparelineModelParallelStrategy(save_distributed_checkpoint=False),
        )
        trainer = build(strategy, out / "ours", [Finish(out)])
        fit(trainer, model, shuffle=True)
    else:
        model = Classifier()
        callbacks = [Finish(out), EMAWeightAveraging(decay=0.9)]
        trainer = build(SparelineStrategy(), out / "ours", callbacks)
        with trainer_faults.saving_replica(out, model):
            fit(trainer, model, shuffle=True)
    trainer.save_checkpoint(out / "final.ckpt")


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
