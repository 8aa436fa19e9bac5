"""With the time in the output folder's name, one kill leaves `best_model_path` naming no file.

Promise: docs/TRAINERS.md, "When the main process dies": "no checkpoint, best model or early stop is lost".
Trigger: the script works in outputs/HH-MM-SS, as under Hydra. Under DDP all ranks take rank 0's folder.
  Here the workers start a second apart, and the main one is killed once. The control has a fixed folder.
Expected: `best_model_path` is the file of step 20, or the script is refused.
Got: a path in the second worker's folder, where nothing was saved. The terminal has no warning.
"""

from public_lab import main

SOURCE = """
import lightning as L
from lightning.pytorch.callbacks import ModelCheckpoint
from spareline.integrations.lightning import SparelineStrategy

while True:  # No two processes get here in the same second.
    try:
        os.mkdir(f"{OUT}/start-" + (now := time.strftime("%H-%M-%S")))
        break
    except FileExistsError:
        time.sleep(0.2)
folder = "outputs/" + (now if sys.argv[1] == "stamped" else "fixed")
os.makedirs(folder, exist_ok=True)
os.chdir(folder)  # As Hydra does.

class Model(L.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(8, 8)

    def training_step(self, x, _):
        time.sleep(0.1)
        record("steps", step=self.global_step)
        return (self.layer(x) - x).square().mean()

    def validation_step(self, x, _):
        self.log("val_loss", 1.0 + abs(self.global_step - 20))  # It overfits after step 20.

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters())

L.seed_everything(0)
best = ModelCheckpoint("checkpoints", monitor="val_loss", filename="{step}")
trainer = L.Trainer(
    strategy=SparelineStrategy(), accelerator="cpu", max_steps=100, val_check_interval=10,
    limit_val_batches=2, callbacks=[best], logger=False,
)
trainer.fit(Model(), points(), points())
record("best", path=best.best_model_path)
"""


def case(lab, control):
    lab.dir, lab.script = lab.dir.relative_to(lab.out), "train.py"
    job = lab.start("--groups 2 --coordinators 1", "fixed" if control else "stamped")
    lab.until("step 45", lambda: lab.step() >= 45 or "BadInputError" in lab.output())
    if lab.step() < 45:
        return None
    lab.kill(0)
    status = lab.wait(job)
    best = lab.records("best")[-1]["path"].partition("/outputs/")[2]
    if not (best.endswith("step=20.ckpt") and (lab.out / "outputs" / best).exists()):
        files = [
            str(it.relative_to(lab.out / "outputs")) for it in lab.out.glob("outputs/**/*.ckpt")
        ]
        return f"`best_model_path` is {best}, and the files are {files}; exit {status}; warned on the terminal: {'is missing' in lab.output()}"


main(SOURCE, case)
