"""An `on_step` that calls `optimizer.load_state_dict` halts the run, if a hook sets the rate by hand.

Promise: D75. `on_step` may change the state, which includes the optimizers. D69: the rate's recipe.
Trigger: plain use. At step 20 `on_step` resets the optimizer. The pre-hook sets `lr`, as in
    docs/PORTING.md.
Expected: the weights of plain PyTorch.
Got: after step 20 the run halts: "the loop has changed the attribute `optimizer[0].param_groups` on
    this host only". Every host has made that change, and it is saved.
Control: `on_step` calls `optimizer.state.clear()`.
"""

from step_lab import Lab, differences, verdict

SOURCE = """
import copy, os, torch, spareline
from step_lab import final

torch.manual_seed(0)
model = torch.nn.Linear(8, 8)
optimizer = torch.optim.AdamW(model.parameters())
fresh = copy.deepcopy(optimizer.state_dict())

def before_update(optimizer, *_):
    optimizer.param_groups[0]["lr"] = 1e-2 / run.current_step

def on_step(commit):
    if commit.step == 20:
        optimizer.state.clear() if os.environ["CONTROL"] else optimizer.load_state_dict(fresh)

optimizer.register_step_pre_hook(before_update)
run = spareline.Run(model, optimizer, on_step=on_step)

def train_step(x):
    (loss := (model(x) - x.sin()).square().mean()).backward()
    run.step(loss)

run.train(train_step, lambda _: torch.randn(6, 8), steps=30)
if run.is_main:
    final(weights=model.state_dict())
"""

with Lab(SOURCE) as lab:
    if (status := lab.run()) == 3 and lab.log():
        why = next(it for it in lab.lines if it.startswith("error"))[:140]
        verdict(f"after {len(lab.log())} steps: {why}")
    lab.must_finish(status)
    found = differences(lab.final(), lab.oracle())
    verdict(found and f"the run differs from plain PyTorch: {found[0]}")
