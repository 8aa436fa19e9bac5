"""Promise: B20, N34. An operator never gets a wrong answer.
Trigger: `stop --wait`, `resume`, and then `checkpoint save` before the next workers have joined.
    The control leaves out `resume`.
Expected: it prints the saved step, as in the control.
Got: status 2 and "no step has committed yet".
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    (loss := loss_of(batch)).backward()
    run.step(loss)
run.train(train_step, loader, steps=5000)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY)
    reach(lab, 10)
    assert lab.ask("stop", "--wait")["code"] == 0
    assert is_control or lab.ask("resume")["code"] == 0
    reply = lab.ask("checkpoint", "save")
    return verdict(
        "no step has committed" in reply["err"],
        f"after step {lab.told}, `save` exited {reply['code']}: {(reply['out'] + reply['err'])!r}",
    )


main(case)
