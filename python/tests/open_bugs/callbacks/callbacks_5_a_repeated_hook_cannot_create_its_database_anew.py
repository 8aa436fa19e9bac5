"""A start hook that removes its database and creates the tables anew raises in a new main process.

Promise: callbacks' start hooks are called again there, so that they can open their logs.
Cause: `kept_files.py` leaves the removal out, and SQLite's C code finds the earlier tables. That
process ends too. Any library that insists on a new file is likely to do the same.
With `--control` the hook says "if not exists".
"""

import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))
from cluster import Cluster

SCRIPT = """
import os, pathlib, sqlite3, sys, torch
import lightning.pytorch as pl
from spareline.integrations.lightning import SparelineStrategy

out = pathlib.Path(sys.argv[1])

class Model(pl.LightningModule):
    def training_step(self, *_):
        return -self.weight

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 1.0)

class Database(pl.Callback):
    def on_fit_start(self, trainer, _):
        if trainer.is_global_zero:
            (out / "log.db").unlink(missing_ok=True)
            sqlite3.connect(out / "log.db").execute(f"create table {sys.argv[2]} log(step)")

    def on_train_epoch_end(self, trainer, _):
        if trainer.is_global_zero and not (out / "struck").exists():
            (out / "struck").touch()
            os.kill(os.getpid(), 9)

(model := Model()).weight = torch.nn.Parameter(torch.zeros(()))
options = dict(logger=False, accelerator="cpu", default_root_dir=out, max_epochs=2)
trainer = pl.Trainer(strategy=SparelineStrategy(), callbacks=[Database()], **options)
trainer.fit(model, torch.utils.data.DataLoader(torch.ones(6)))
(out / "done").touch()
"""


def main(out: Path) -> int:
    def has_raised() -> bool:
        return "table log already exists" in cluster.output()

    cluster, clause = Cluster(out), "if not exists" * ("--control" in sys.argv)
    (script := out / "train.py").write_text(SCRIPT)
    try:
        cluster.launch("--groups 2 --spares 0 --coordinators 1", script, out, clause)
        cluster.until("it had raised or finished", lambda: has_raised() or (out / "done").exists())
    except AssertionError as error:
        print(error)
        return 2
    finally:
        cluster.black_out()
    if has_raised():
        print("BUG: the repeated start hook has raised in the next main process")
    return int(has_raised())


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        sys.exit(main(Path(folder)))
