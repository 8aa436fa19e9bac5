"""A repeat of `on_step` takes a second item from the script's schedule, so an export is left out.

Promise: python/README.md, work that is lost with a main group is repeated, or the job fails.
Trigger: the main process dies in the export of step 10. --control: it does not.
Got: no export of step 15, and exit status 0.
Cause: `flags.py` sets the number back, but not the list, deque, set or iterator that it came from.
Variants: --deque, --set, --iterator.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import COMMON, spareline, verdict

FORMS = {
    "--deque": ("collections.deque", "later.popleft()"),
    "--set": ("set", "min(later); later.remove(due)"),
    "--iterator": ("iter", "next(later)"),
}
kind, take = next((FORMS[it] for it in sys.argv if it in FORMS), ("list", "later.pop(0)"))
SCRIPT = (
    COMMON
    + f"""
import collections, spareline
torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
due, later = 5, {kind}([10, 15, 20, 98, 99])
def on_step(commit):
    global due
    if commit.step >= due:
        due = {take}
        if run.is_main:
            if commit.step == 10 and not CONTROL and not os.path.exists("died"):
                open("died", "w").close(); time.sleep(1); os.kill(os.getpid(), 9)
            say("export", step=commit.step)
run = spareline.Run(model, torch.optim.SGD(model.parameters(), lr=0.01), on_step=on_step)
for batch in run.batches(lambda _: torch.ones(2, 4), steps=22):
    model(batch).square().mean().backward()
    run.step()
"""
)

job = spareline("ours", SCRIPT)
status, steps = job.wait(), [it["step"] for it in job.said("export")]
is_sound = steps == [5, 10, 15, 20] or (status == 1 and steps == [5, 15, 20])
verdict([] if is_sound else [f"the job has exported {steps}, and ended with {status}"])
