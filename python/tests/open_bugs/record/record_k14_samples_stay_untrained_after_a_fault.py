"""Promise: D52, and README.md: "a fault drops no samples".
Trigger: one worker is killed in a run of `epochs=1` over 800 samples, with two groups and a spare.
Expected: every sample is trained once.
Got: the job exits 0, and some samples were in no step.
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    (loss := loss_of(batch)).backward()
    run.step(loss, stats={"seen": torch.bincount(batch, minlength=800)})
note("built")
while not has("go", "all"):  # All workers join together, so that only the fault keeps a group out.
    time.sleep(0.01)
run.train(train_step, loader, epochs=1)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY, machines=3)
    assert until(lambda: len(said(lab, "built")) == 3, 150)
    lab.order("all", "go")
    reach(lab, 20)
    if not is_control:
        lab.signal_worker(signal.SIGKILL, min(lab.slots()))
    assert until(lambda: not any(map(lab.alive, lab.machines)), 150)
    assert [lab.processes[m].returncode for m in lab.machines] == [0, 0, 0]
    steps = {e["step"]: e["stats"]["seen"] for e in said(lab, "applied")}
    missing = [sum(counts) for counts in zip(*steps.values())].count(0)
    return verdict(
        missing,
        f"the job exited 0 after {len(steps)} steps; {missing} of 800 samples were never trained",
    )


main(case)
