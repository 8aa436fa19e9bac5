"""After Ctrl-C, `spareline run` waits for a hung worker that has no code after the loop to run.

Promise: ERRORS.md, after Ctrl-C it saves the last step and exits 130.
Cause: in a run without an end, `Stop::BeforeEpilogue` in run/supervisor.rs waits for all hosts, also
when the main group has exited. A hung one has the last step, so `end_if_useless` in machine/ending.rs
gives it `user_code_s`.
In the control, the script names a last step.
"""

import signal

from closing_lab import CONTROL, main, need, wait

SCRIPT = """
import os, sys, time, torch, spareline

torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))

def step(batch):
    model(batch).sum().backward()
    time.sleep(1000 if os.path.exists("hang") and not run.is_main else 0.05)
    run.step()

run.train(step, lambda _: torch.ones(4), steps=int(sys.argv[1]) or None)
if run.is_main:
    print("the model is written")
"""


def case(lab):
    (lab.dir / "train.py").write_text(SCRIPT)
    flags = "--dir", "run", "--coordinators", 1, "--min-groups", 2
    job = lab.start("run", *flags, "train.py", 100_000 if CONTROL else 0)
    lab.until_step("run/run.toml", 5)
    (lab.dir / "hang").touch()
    need(wait(lambda: "no step has committed" in job.log.read_text()), "nothing hangs")
    job.send_signal(signal.SIGINT)
    need(wait(lambda: "stopped cleanly" in job.log.read_text()), "the run has not stopped")
    status, text = lab.finish(job, 30)
    return status != 130 and f"the job gives {status} after 30 s: {text.splitlines()[-3:]}"


main(case)
