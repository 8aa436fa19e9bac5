"""A repeat of `on_step` finds its number set back, but not a list that it has assigned anew.

Promise: python/README.md, the script's variables with numbers and lists go back for the repeat.
Trigger: the main process dies in the export of step 10. --control: it does not.
Got: no export of step 15, a mean of one step in place of five, and exit status 0.
Cause: `flags.py` notes only changes within a list, and not `later = later[1:]` or `window = []`.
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
due, later, window = 5, [10, 15, 20, 98, 99], []
def on_step(commit):
    global due, later, window
    window.append(commit.step)
    if commit.step >= due:
        due, *later = later
        if run.is_main:
            if commit.step == 10 and not CONTROL and not os.path.exists("died"):
                open("died", "w").close(); time.sleep(1); os.kill(os.getpid(), 9)
            say("export", step=commit.step, mean=sum(window) / len(window))
        window = []
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=on_step)
for batch in run.batches(lambda _: torch.ones(2, 4), steps=22):
    model(batch).square().mean().backward()
    run.step()
"""
)

job = spareline("ours", SCRIPT)
status, got = job.wait(), [(it["step"], it["mean"]) for it in job.said("export")]
is_sound = got == [(5, 3), (10, 8), (15, 13), (20, 18)]
verdict([] if is_sound else [f"the job has exported {got}, and ended with {status}"])
