"""An `on_step` that writes to a buffer with `persistent=False` ends the run, and its hint is no way out.

Promise: D75. `on_step` may change buffers. N34: each error ends with a remedy. docs/PYTORCH.md says to
    register large buffers that passes leave alone with `persistent=False`.
Trigger: plain use. `on_step` first changes a pruning mask at step 25.
Expected: the run finishes; or it is refused at the start; or it resumes once the hint is followed.
Got: the job fails after step 25: "register it as a persistent buffer". With that, it cannot resume.
Control: the mask is persistent from the start.
"""

from step_lab import CONTROL, Lab, verdict

SOURCE = """
import torch, spareline

torch.manual_seed(0)
model = torch.nn.Linear(8, 8)
model.register_buffer("mask", torch.ones(8), persistent=False)

def on_step(commit):
    if commit.step == 25:
        model.mask[0] = 0

run = spareline.Run(model, torch.optim.AdamW(model.parameters()), on_step=on_step)

def train_step(x):
    (loss := (model(x * model.mask) - x.sin()).square().mean()).backward()
    run.step(loss)

run.train(train_step, lambda _: torch.randn(6, 8), steps=40)
"""
CORRECTED = SOURCE.replace("persistent=False", "persistent=True")

with Lab(CORRECTED if CONTROL else SOURCE) as lab:
    statuses = [lab.run("--checkpoint-every", 10)]
    if statuses == [0] or not lab.log():
        lab.must_finish(statuses[0])
        verdict(None)
    (lab.dir / "train.py").write_text(CORRECTED)
    for flags in [], ["--resume", "--new-settings"]:
        statuses.append(lab.run(*flags, seconds=45))
        if statuses[-1] == 0:
            verdict(None)
    print(*dict.fromkeys(it[:200] + "\n" for it in lab.lines if "Error:" in it or "error:" in it))
    verdict(f"the job and two tries with the corrected script ended with {statuses}")
