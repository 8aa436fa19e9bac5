"""A pre-emption saves nothing while the main group evaluates with swapped weights, as an EMA's.

Promise: DEPLOYMENT.md, "allow one step and one upload between SIGTERM and SIGKILL", and
python/README.md, "Copying an EMA into the model and back ... is safe". The other group has the
step, and is idle.
Cause: the main group's snapshot fails its digest. `advance` in checkpointing/save.rs tears that
save and blames nobody, so each retry has the same writers until the evaluation ends.
The control evaluates just as long without a swap. `--long` waits for 150 s.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "epochs"))
from epochs_lab import Lab, main

SOURCE = """
torch.manual_seed(0)
model = torch.nn.Sequential(*(torch.nn.Linear(256, 256) for _ in range(3)))
average = {name: it.clone() for name, it in model.state_dict().items()}

def on_step(commit):
    for name, it in model.state_dict().items():
        average[name].lerp_(it, 0.1)

optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
run = spareline.Run(model, optimizer, state={"average": average}, on_step=on_step)

def train_step(batch):
    model(batch).square().mean().backward()
    if (commit := run.step()) and commit.step % 5 == 0 and run.is_main_group:
        with run.evaluating(), torch.no_grad():
            own = {name: it.clone() for name, it in model.state_dict().items()}
            if sys.argv[1] == "swap":
                model.load_state_dict(average)
            record("steps", step=commit.step)
            for _ in range(6000):
                model(batch)
                time.sleep(0.1)
            model.load_state_dict(own)

run.train(train_step, lambda _: torch.randn(4, 256), steps=1000)
"""
GRACE_S = 150 if "--long" in sys.argv else 30


def case(lab: Lab, control: bool) -> str | None:
    job = lab.start("--groups 2", "keep" if control else "swap")
    lab.reach(5)
    job.terminate()
    began = time.monotonic()
    while not any(lab.dir.glob("store/*/step-*5/manifest.json")):
        if (waited := time.monotonic() - began) > GRACE_S or job.poll() is not None:
            return f"the store lacks step 5 after {waited:.0f} s: {lab.output()[-600:]}"
        time.sleep(0.2)
    print(f"saved after {time.monotonic() - began:.0f} s")
    return None


main(SOURCE, case)
