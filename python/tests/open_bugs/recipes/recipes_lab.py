"""Shared by the recipes_N scripts. It gives them the labs of `scripts` and `connectors`."""

import sys
from importlib import import_module
from pathlib import Path

sys.path += [str(Path(__file__).resolve().parents[1] / it) for it in ("scripts", "connectors")]
scripts = import_module("scripts_lab")
CONTROL, Lab = scripts.CONTROL, scripts.Lab
differences, verdict = scripts.differences, scripts.verdict

#: With these, no fault may change a weight.
SHAPE = ["--spares", 0, "--set", "global_batch=constant"]
SHAPE += [f"--set=timeouts.{it}_min_s=5" for it in ("heartbeat", "blocking", "late")]

#: Three epochs of ten steps. The main process is killed once, after step $KILL.
LIGHTNING = """
import os, torch, lightning as L
from torch import nn
from scripts_lab import final, note, pace
from spareline.integrations import at_commit
from spareline.integrations.lightning import SparelineStrategy
CONTROL = bool(os.environ["CONTROL"])

class Net(L.LightningModule):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.body, self.head, self.penalty = nn.Linear(4, 4), nn.Linear(4, 1), 1.0
    def training_step(self, batch, _):
        hidden = self.body(batch[0])
        return (self.head(hidden.tanh()) - batch[1]).square().mean() + self.penalty * hidden.square().mean()
    def configure_optimizers(self):
        optimizer = torch.optim.Adam(self.parameters(), 0.03)
        return [optimizer], [{"scheduler": torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 40), "interval": "step"}]

class Faults(L.Callback):
    def on_train_batch_end(self, trainer, *_):
        note(step=trainer.global_step)
        pace()
        if str(trainer.global_step) == os.environ.get("KILL") and trainer.is_global_zero and not os.path.exists("killed"):
            open("killed", "w").close()
            os.kill(os.getpid(), 9)

def fit(net, *callbacks, **options):
    x = torch.randn(80, 4)
    trainer = L.Trainer(strategy=SparelineStrategy(), accelerator="cpu", max_epochs=3, logger=False,
                        enable_checkpointing=False, callbacks=[*callbacks, Faults()], **options)
    trainer.fit(net, torch.utils.data.DataLoader(torch.utils.data.TensorDataset(x, x.sum(1, True)), batch_size=4))
    return trainer
"""


def verdict_on_a_resume(script):
    """Stops the run in its second epoch. The same command must then finish it."""
    with Lab(script) as lab:
        if not 13 <= lab.stop_after(13, *SHAPE) < 20:
            lab.no_setup("the stop came too late")
        status = lab.run(*SHAPE, seconds=60)
        verdict(status != 0 and f"the resumed run has the status {status}: {lab.tail(3)}")
