"""`torch.utils.swap_tensors` on tensors in `state` halts the run, without a fault.

Promise: PYTORCH.md, `on_step` may change "entries of `state`".
Cause: PyTorch refuses to swap a tensor that has a weak reference, and Spareline keeps such
references to the state's tensors, as in `Extras.ever_read` (state/extras.py). That is not the only
one, since the script also halted before it was added.

`--control` swaps the dict's items.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import COMMON, spareline, verdict

SCRIPT = (
    COMMON
    + """
import spareline
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
state = {"now": torch.zeros(1, 4), "before": torch.zeros(1, 4)}

def on_step(commit):
    if CONTROL:
        state["now"], state["before"] = state["before"], state["now"]
    else:
        torch.utils.swap_tensors(state["now"], state["before"])
    state["now"].copy_(model.weight.detach())

optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
run = spareline.Run(model, optimizer, state={"history": state}, on_step=on_step)

def train_step(batch):
    (loss := model(batch).square().mean()).backward()
    run.step(loss)

run.train(train_step, lambda batch_id: torch.randn(8, 4), steps=12)
say("final")
"""
)


def errors():
    return [it for it in job.output.splitlines() if "RuntimeError: Cannot swap" in it]


job = spareline("ours", SCRIPT)
job.until(lambda: errors() or job.said("final"))
verdict([f"a sound script raises {it}" for it in errors()[:1]])
