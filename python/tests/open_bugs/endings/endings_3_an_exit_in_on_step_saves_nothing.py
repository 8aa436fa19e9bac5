"""A pre-emption still saves nothing if `on_step` exits on the flag of the script's SIGTERM handler.

Promise: D154, and docs/DEPLOYMENT.md, "Pre-emption": SIGTERM to every process saves the last step to the store.
Trigger: the handler sets a flag, on which `on_step` calls `sys.exit`. The control does that in the step function.
Expected: the last step is in the store.
Got: the store is empty, and the launchers exit 1.
"""

from endings_lab import *

SCRIPT = """
import signal

flag = []
signal.signal(signal.SIGTERM, lambda *_: flag.append(True))

def exit_if_signalled(place):
    if flag and place == sys.argv[1]:
        sys.exit(0)

def on_step(commit):
    time.sleep(0.3)  # Stands for the exchange and the update of a large model.
    exit_if_signalled("on_step")

def step(batch):
    (loss := (model(batch[0]) - batch[1]).square().mean()).backward()
    run.step(loss)
    exit_if_signalled("step")

model = nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=on_step)
run.train(step, DataLoader(TensorDataset(torch.randn(64, 4), torch.randn(64, 1)), batch_size=4), steps=100_000)
"""


def case(lab):
    lab.script(SCRIPT)
    job = Job(lab, "r", "train.py", "step" if CONTROL else "on_step")
    need(wait(lambda: job.committed() > 8, 70), job.output())
    job.preempt()
    statuses = job.finish(25)
    print(
        f"the launchers exited {statuses}; step {job.committed()} has committed; the store has {job.stored()}"
    )
    if job.committed() not in job.stored():
        return f"the pre-emption did not save step {job.committed()}"


main(case)
