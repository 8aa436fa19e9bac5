"""What is logged at the first epoch's start is missing from `metrics.csv`, without any fault.

Promise: LIGHTNING.md, "`LearningRateMonitor` works as usual".
Cause: that hook runs in the warm-up, and `logs.reopen` then drops the logger's unsaved rows.
The control uses the plain trainer.
"""

import csv
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import CONTROL, LIGHTNING, plain, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
make_trainer(max_epochs=2, callbacks=[LearningRateMonitor("epoch")]).fit(Net(), loader(16))
"""
)

job = (plain if CONTROL else spareline)("run", SCRIPT).succeeds()
with (job.dir / "out/lightning_logs/version_0/metrics.csv").open() as file:
    steps = [row["step"] for row in csv.DictReader(file) if row["lr-SGD"]]
verdict([] if steps == ["0", "2"] else [f"the rate is logged for the steps {steps}"])
