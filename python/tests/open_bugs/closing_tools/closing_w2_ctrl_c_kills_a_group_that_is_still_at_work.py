"""After Ctrl-C, `spareline run` kills a group that is still evaluating, and reports a clean end.

Promise: PYTORCH.md, the code after the loop "runs on each worker that has the final weights", in a run
without an end also after Ctrl-C. CHANGELOG.md: it "waits for the code after an endless loop even during
an evaluation, and exits 1 if that code fails".
Cause: `has_finished_epilogue` in machine/mod.rs counts only the workers that have left their loop. One
that is busy in `run.evaluating()` passes for hung, and `break_off` kills it without a word. That path
also skips `verdict`. It began with that function.
In the control the main group is the slower one. With `--raise`, a third group raises in its evaluation
after the Ctrl-C, and the job still exits 130.
"""

import signal
import sys

from closing_lab import CONTROL, main, need, wait

SCRIPT = """
import os, sys, time, torch, spareline
from pathlib import Path

torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01))

def evaluate():
    while not os.path.exists("go"):
        model(torch.ones(4))
        time.sleep(0.01)

def step(batch):
    model(batch).sum().backward()
    if (commit := run.step()) and commit.step == 5:
        with run.evaluating():
            Path(f"began-{run.group}").touch()
            evaluate()
            if run.group == 2:
                raise OSError("the results cannot be written")
            end = time.time() + (6 if run.is_main == (sys.argv[1] == "True") else 2)
            while time.time() < end:
                model(torch.ones(4))
                time.sleep(0.01)
            Path(f"evaluated-{run.group}").touch()

run.train(step, lambda _: torch.ones(4))
Path(f"finished-{run.group}").touch()
"""


def case(lab):
    def files(kind):
        return sorted(it.name for it in lab.dir.glob(f"{kind}-*"))

    groups = 3 if "--raise" in sys.argv else 2
    (lab.dir / "train.py").write_text(SCRIPT)
    flags = "--dir", "run", "--coordinators", 1, "--groups", groups, "--spares", 0
    job = lab.start("run", *flags, "train.py", CONTROL)
    need(wait(lambda: len(files("began")) == groups), "not all groups evaluate")
    job.send_signal(signal.SIGINT)
    need(wait(lambda: "waiting for the code after" in job.log.read_text()), "it has not stopped")
    (lab.dir / "go").touch()
    status, text = lab.finish(job, 40)
    print(status, files("evaluated"), files("finished"), text[-700:], sep="\n")
    if groups == 3:
        return status != 1 and f"a group has raised, and the job exits {status}"
    if len(files("finished")) < groups:
        return f"the job exits {status} with only {files('evaluated') + files('finished')}"


main(case)
