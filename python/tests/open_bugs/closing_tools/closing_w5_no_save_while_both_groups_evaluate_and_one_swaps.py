"""A pre-emption saves nothing while the main group evaluates an average and the other evaluates too.

Promise: ERRORS.md, after SIGTERM `spareline run` saves the last step. The second group has its weights.
Cause: after a mismatch, `choose_writers` in checkpointing/save.rs avoids each worker that is in the
script's code. If all are, it takes all again, and each try fails by the one that has swapped.
In the control the second group does not evaluate.
"""

import time

from closing_lab import CONTROL, main, need, wait

SCRIPT = """
import sys, time, torch, spareline
from pathlib import Path

torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(300, 300) for _ in range(2)))
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.001))
for batch in run.batches(lambda _: torch.ones(300), steps=8):
    model(batch).square().mean().backward()
    if (commit := run.step()) and commit.step == 5 and (run.is_main or sys.argv[1] == "False"):
        with run.evaluating(), torch.no_grad():
            if run.is_main:
                for it in model.parameters():
                    it.mul_(0.5)
                Path("swapped").touch()
            for _ in range(5000):
                model(batch)
                time.sleep(0.02)
"""


def case(lab):
    (lab.dir / "train.py").write_text(SCRIPT)
    job = lab.start("run", "--dir", "run", "--coordinators", 1, "--spares", 0, "train.py", CONTROL)
    need(wait((lab.dir / "swapped").exists), "no evaluation has begun")
    time.sleep(1)
    job.terminate()
    if not wait(lambda: list(lab.dir.glob("run/store/*/step-*5/manifest.json")), 30):
        return f"the store lacks step 5 after 30 s: {lab.status('run/run.toml').get('warnings')}"


main(case)
