"""Trains a small GPT with Lightning. Only `strategy=` and its import differ from a plain script.

spareline run --groups 3 --spares 1 --dir runs/lit examples/lightning_gpt.py --output runs/lit-logs
"""

import argparse

import lightning as L
import torch
from lightning.pytorch.callbacks import EarlyStopping, EMAWeightAveraging, ModelCheckpoint
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Subset

from model import GPT, Text
from spareline.integrations.lightning import SparelineStrategy

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--output", required=True, help="for Lightning's logs and checkpoints")
parser.add_argument("--epochs", type=int, default=2)
parser.add_argument("--device", default="cpu", choices=["cpu", "cuda"])
options = parser.parse_args()


class LanguageModel(L.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.gpt = GPT()

    def loss(self, inputs: torch.Tensor, targets: torch.Tensor) -> torch.Tensor:
        return cross_entropy(self.gpt(inputs).flatten(0, 1), targets.flatten())

    def training_step(self, batch):
        loss = self.loss(*batch)
        self.log("train_loss", loss, sync_dist=True)
        return loss

    def validation_step(self, batch):
        self.log("val_loss", self.loss(*batch))

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters())
        steps = self.trainer.estimated_stepping_batches
        scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, 5e-3, total_steps=steps)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


L.seed_everything(0)  # Every host builds the same initial model.
text = Text(context=64)
train = DataLoader(Subset(text, range(128, len(text))), batch_size=8, shuffle=True)
validation = DataLoader(Subset(text, range(128)), batch_size=32)

trainer = L.Trainer(
    strategy=SparelineStrategy(),
    accelerator=options.device,
    default_root_dir=options.output,
    max_epochs=options.epochs,
    accumulate_grad_batches=2,
    gradient_clip_val=1.0,
    log_every_n_steps=10,
    deterministic=True,  # After a restore, the replayed steps must come out the same.
    callbacks=[
        ModelCheckpoint(monitor="val_loss"),
        EarlyStopping("val_loss"),
        EMAWeightAveraging(decay=0.9),
    ],
)
trainer.fit(LanguageModel(), train, validation)
print(trainer.checkpoint_callback.best_model_path)
