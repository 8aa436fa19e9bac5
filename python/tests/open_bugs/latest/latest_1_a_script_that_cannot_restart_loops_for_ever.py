"""A job whose script can start only once restarts its workers for ever, and holds its machines.

Promise: a job ends if its workers fail to start for `step_retry_s`, unless the data is away.
Cause: `_report_exit` in launcher.py takes every `OSError` for an outage of the data, also the
`FileExistsError` of `os.mkdir("out")`. The control raises another error there.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import COMMON, spareline, verdict

SCRIPT = (
    COMMON
    + """
import spareline
assert not (CONTROL and os.path.exists("out"))
os.mkdir("out")
model = torch.nn.Linear(2, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters()),
                    on_step=lambda commit: say("step", step=commit.step))
def step(batch):
    time.sleep(0.05)
    model(batch).sum().backward()
    run.step()
run.train(step, lambda _: torch.randn(2), steps=10_000)
"""
)

job = spareline("run", SCRIPT, "--set", "timeouts.step_retry_s=5", groups=1)
job.kill_main(5)
status = job.wait(50)
restarts = job.output.count("is restarted")
verdict([f"the job goes on after {restarts} failed starts"] if status is None else [])
