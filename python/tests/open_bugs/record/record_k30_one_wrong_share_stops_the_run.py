"""Promise: B20, D83. A fault never costs a right answer.
Trigger: one worker computes its share of `run.evaluate` wrongly, once, as NaN.
    The script stops early when the validation loss no longer falls.
Expected: the share is computed again, as a gradient that is not finite would be. All 40 steps are trained.
Got: the total is NaN, and the job finishes at step 21 with status 0.
"""

from record_lab import *

BODY = """
def validate(index, count):
    loss = loss_of(torch.arange(index, 64, count))
    if run.current_step == 20 and has("err"):
        os.unlink(f"{FOLDER}/orders/{NAME}.err")
        note("erred")
        loss = loss * float("nan")
    return {"loss": loss}
def watch(commit):
    on_step(commit)
    if total := commit.previous_evaluation:
        if not float(total["loss"]) < best["loss"]:
            run.stop()
        best["loss"] = min(best["loss"], float(total["loss"]))
best = {"loss": 1e9}
run = spareline.Run(model, optimizer, state={"best": best}, on_step=watch)
def train_step(batch):
    (loss := loss_of(batch)).backward()
    run.step(loss)
run.evaluate(validate, every=10)
run.train(train_step, loader, steps=40)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY, min_groups=2)
    if not is_control:
        lab.order("m1-0", "err")
    assert until(lambda: not any(map(lab.alive, lab.machines)), 170)
    assert is_control or said(lab, "erred")
    codes = [lab.processes[m].returncode for m in lab.machines]
    return verdict(
        lab.told < 40 and codes == [0, 0],
        f"the job ended after step {lab.told} of 40; the launchers exited {codes}",
    )


main(case)
