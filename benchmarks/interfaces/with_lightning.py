"""Lightning. Only the strategy differs."""

import lightning as L
from torch.utils.data import DataLoader, DistributedSampler

import llama
import record


class LanguageModel(L.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.llama = llama.build_model()

    def training_step(self, batch, index):
        if index % llama.MICROBATCHES == 0:
            is_warmup = not record.IS_PLAIN and self.trainer.strategy.run.is_warmup_pass
            record.note_pass(self.global_step + 1, is_warmup=is_warmup)
        loss = self.llama(**batch).loss
        self.log("train_loss", loss)
        return loss

    def validation_step(self, batch):
        self.log("val_loss", self.llama(**batch).loss, sync_dist=True)

    def train_dataloader(self):
        # Lightning would add a sampler that shuffles.
        place = (self.trainer.world_size, self.global_rank) if record.IS_PLAIN else (1, 0)
        sampler = DistributedSampler(llama.TRAINING, *place, shuffle=False)
        return DataLoader(llama.TRAINING, llama.BATCH, sampler=sampler)

    def val_dataloader(self):
        return DataLoader(llama.VALIDATION, llama.BATCH)

    def configure_optimizers(self):
        optimizer, scheduler = llama.build_optimizer(self)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


if record.IS_PLAIN:
    strategy = "ddp"
else:
    from spareline.integrations.lightning import SparelineStrategy

    strategy = SparelineStrategy()
trainer = L.Trainer(
    strategy=strategy,
    accelerator="cpu",
    devices=llama.PROCESSES if record.IS_PLAIN else 1,
    default_root_dir=record.OUT / "trainer",
    max_steps=record.STEPS,
    accumulate_grad_batches=llama.MICROBATCHES,
    gradient_clip_val=llama.CLIP_NORM,
    log_every_n_steps=10,
    val_check_interval=record.EVALUATE_EVERY * llama.MICROBATCHES,
    check_val_every_n_epoch=None,
    enable_checkpointing=False,
    enable_progress_bar=False,
)
first = record.sample(model := LanguageModel())
trainer.fit(model)
if trainer.is_global_zero:
    record.save_change(record.sample(model) - first)
