"""Under `torch.set_default_dtype(torch.bfloat16)`, a repeated `Commit` has rounded statistics.

Promise: D85 (the next main group gets "the same Commit"), D81 (integers are exact).
Trigger: one ordinary fault. The main worker is killed while it logs step 10.
Expected: the next main worker logs 22222 tokens for that step.
Got: it logs another number.
Control: the same kill. The model is converted to bfloat16, and the default type is left alone.
"""

from step_lab import Lab, verdict

SOURCE = """
import os, time, torch, spareline
from step_lab import note

if not os.environ["CONTROL"]:
    torch.set_default_dtype(torch.bfloat16)
torch.manual_seed(0)
model = torch.nn.Linear(8, 8).bfloat16()
run = spareline.Run(model, torch.optim.AdamW(model.parameters()))

def train_step(x):
    (loss := model(x).square().mean()).backward()
    commit = run.step(loss, stats={"tokens": 11111, "right": 301})
    if commit and commit.step == 10 and run.is_main:
        with run.evaluating():
            note(commit)
            time.sleep(1)

run.train(train_step, lambda _: torch.randn(6, 8).bfloat16(), steps=15)
"""

with Lab(SOURCE) as lab:
    lab.start()
    if not (first := lab.until(bool)):
        lab.no_setup("step 10 did not commit")
    lab.kill(first["pid"])
    lab.must_finish(lab.wait())
    if len(notes := lab.notes()) < 2:
        lab.no_setup("step 10 was not repeated")
    again = notes[-1]["stats"]
    verdict(again != first["stats"] and f"step 10 has {first['stats']}, and in its repeat {again}")
