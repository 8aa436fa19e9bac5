"""A kill of the main worker loses an export in `on_step` whose moment `state` decides.

Promise: D85. Code after a step runs at least once. python/README.md: if `on_step` has read
    `run.is_main` in that step, it is called again.
Trigger: one ordinary fault. `on_step` counts tokens in `state`, and exports the model at each
    milestone under `if run.is_main:`. The main worker is killed during the second export.
Expected: the next main worker writes that export.
Got: the repeat of `on_step` begins from the state *after* the step, in which the milestone has
    moved on. The export is never written. There is no warning, and the status is 0.
Control: the same kill, with the moment computed from `commit.step`.
"""

from step_lab import Lab, verdict

SOURCE = """
import os, time, torch, spareline
from torch import nn
from step_lab import note

torch.manual_seed(0)
model = nn.Linear(8, 8)
progress = {"tokens": 0, "next_export": 960}

def on_step(commit):
    progress["tokens"] += commit.stats["tokens"]
    if is_due := progress["tokens"] >= progress["next_export"]:
        progress["next_export"] += 960
    if os.environ["CONTROL"]:
        is_due = commit.step % 10 == 0
    if is_due and run.is_main:
        with run.evaluating():
            note(commit)
            torch.save(model.state_dict(), part := f"part-{os.getpid()}")
            time.sleep(1)  # A large file.
            os.replace(part, f"export-{commit.step}")

run = spareline.Run(model, torch.optim.AdamW(model.parameters()), state={"progress": progress},
                    on_step=on_step)

def train_step(x):
    (loss := (model(x) - x.sin()).square().mean()).backward()
    run.step(loss, stats={"tokens": x.numel()})

run.train(train_step, lambda _: torch.randn(6, 8), steps=35)
"""

with Lab(SOURCE) as lab:
    lab.start("--spares", 1, "--set", "global_batch=constant")
    if not (exporting := lab.until(lambda it: it["step"] == 20)):
        lab.no_setup("step 20 has no export")
    lab.kill(exporting["pid"])
    lab.must_finish(lab.wait())
    exports = sorted(it.name for it in lab.dir.glob("export-*"))
    verdict("export-20" not in exports and f"the run ended with status 0, and has only {exports}")
