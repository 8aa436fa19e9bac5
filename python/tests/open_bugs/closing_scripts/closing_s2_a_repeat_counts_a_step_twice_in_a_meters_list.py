"""A repeat of `on_step` logs a wrong window if its list is in a meter object or under a dict's key.

Promise: PYTORCH.md, "If the main group is lost before it has finished with a step, the next one
gets that step again". The lists only feed logs, so they need not be in `state`.
Cause: `_holders` (flags.py) follows only the items of a table whose keys it has seen as names so
far. It reads `vars(meter)` before the meter's methods, and a key such as "steps" is a constant and
no name. So neither list is noted. The meter's attribute is set back to the old list, which still
has this step, and the dict's list stays empty. A list in a global is right.

`--control` kills no process.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import COMMON, no_setup, spareline, verdict

SCRIPT = (
    COMMON
    + """
import spareline
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)

class Meter:
    def __init__(self):
        self.values = []
    def add(self, value):
        self.values.append(value)
    def take(self):
        values, self.values = self.values, []
        return values

meter, history, window = Meter(), {"steps": []}, []

def on_step(commit):
    global window
    meter.add(commit.step)
    history["steps"].append(commit.step)
    window.append(commit.step)
    if commit.step % 5 == 0:
        windows = {"meter": meter.take(), "dict": history["steps"][:], "global": window}
        history["steps"].clear()
        window = []
        if run.is_main:
            if commit.step == 10 and not CONTROL and not os.path.exists("killed"):
                open("killed", "w").close()
                os.kill(os.getpid(), 9)
            say("window", step=commit.step, windows=windows)

run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=on_step)

def train_step(batch):
    (loss := model(batch).square().mean()).backward()
    run.step(loss)

run.train(train_step, lambda batch_id: torch.randn(8, 4), steps=12)
"""
)

job = spareline("ours", SCRIPT, groups=3).succeeds()
if not (said := [it["windows"] for it in job.said("window") if it["step"] == 10]):
    no_setup("step 10 was not logged", job)
wrong = {k: it for k, it in said[-1].items() if it != [6, 7, 8, 9, 10]}
verdict([f"the {k}'s window of steps 6 to 10 is {it}" for k, it in wrong.items()])
