"""The model of recipe.py under the Hugging Face Trainer or Lightning. It writes down its batches and its weights as train.py does."""

import json
import os
import signal
import sys
import time

import recipe
import torch

from spareline.integrations import at_commit

FOLDER, PLAN, NAME = sys.argv[1], json.loads(sys.argv[2]), os.environ["SPARELINE_NAME"]
RECORD = os.open(f"{FOLDER}/scripts/{NAME}.jsonl", os.O_WRONLY | os.O_APPEND | os.O_CREAT)


def note(kind, **fields):
    event = {"kind": kind, "t": time.monotonic(), "node": NAME, "pid": os.getpid(), "rank": 0}
    os.write(RECORD, ("\n" + json.dumps(event | fields)).encode())


def weights():
    return recipe.digest(recipe.tensors_of(model))


def loss_of(batch, run):
    samples, draw = batch.tolist(), torch.rand(()).item()
    if not run.is_warmup_pass:
        part = run.batch_id
        note("pass", batch=part.batch * part.groups + part.group, samples=samples, draw=draw)
        time.sleep(PLAN["step_s"])
    return recipe.loss_of(model, samples, draw, 0)


def updated(run):
    note("updated", step=run.current_step, weights=weights())


def hugging_face():
    from transformers import TrainerCallback

    from spareline.integrations.huggingface import Trainer, TrainingArguments

    class Ours(Trainer):
        def compute_loss(self, model, inputs, **_):
            return loss_of(inputs["samples"], self.run)

    class StepRecorder(TrainerCallback):
        @at_commit
        def on_step_end(self, *_, **__):
            updated(trainer.run)

    arguments = TrainingArguments(
        f"{FOLDER}/output",
        max_steps=PLAN["steps"],
        per_device_train_batch_size=recipe.BATCH,
        max_grad_norm=0,
        save_steps=25,
        remove_unused_columns=False,
        use_cpu=True,
    )
    trainer = Ours(
        model,
        arguments,
        train_dataset=list(range(PLAN["samples"])),
        data_collator=lambda samples: {"samples": torch.tensor(samples)},
        optimizers=(optimizer, scheduler),
        callbacks=[StepRecorder()],
    )
    trainer.train()


def lightning():
    import lightning as L

    from spareline.integrations.lightning import SparelineStrategy

    class Ours(L.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = model

        def training_step(self, batch):
            return loss_of(batch, self.trainer.strategy.run)

        @at_commit
        def on_train_batch_end(self, *_):
            updated(self.trainer.strategy.run)

        def configure_optimizers(self):
            return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

    trainer = L.Trainer(
        strategy=SparelineStrategy(),
        accelerator="cpu",
        default_root_dir=f"{FOLDER}/output",
        max_steps=PLAN["steps"],
    )
    loader = torch.utils.data.DataLoader(range(PLAN["samples"]), recipe.BATCH, shuffle=True)
    trainer.fit(Ours(), loader)


model, optimizer = recipe.build(PLAN, PLAN["rate"])
scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, recipe.schedule)
{"huggingface": hugging_face, "lightning": lightning}[PLAN["library"]]()
note("finished", weights=weights())
with open(f"{FOLDER}/model.0", "w", buffering=1) as file:
    file.write(weights()[:8] + "\n")
    if os.path.exists(order := f"{FOLDER}/orders/main.die"):
        os.unlink(order)
        os.kill(os.getpid(), signal.SIGKILL)
    file.write(weights()[8:] + "\n")
