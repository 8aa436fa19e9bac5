"""Promise: B3, B20. A fault never costs a right answer.
Trigger: one of two groups is down, with the default `min_groups = 1`. The other computes one gradient that
    is 100,000 times too large. In the control both groups train.
Expected: the outlier is computed again, and does not commit.
Got: it commits, and the weights jump.
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(batch):
    loss, factor = loss_of(batch), 1
    if has("err"):
        os.unlink(f"{FOLDER}/orders/{NAME}.err")
        note("erred", step=run.current_step)
        factor = 1e5
    (loss * factor).backward()
    run.step(loss)
run.train(train_step, loader, steps=5000)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY)
    reach(lab, 25)
    if not is_control:
        lab.kill("m1")
    time.sleep(3)
    lab.order("m0-0", "err")
    step = until(lambda: said(lab, "erred"), 30)[0]["step"]
    assert until(lambda: lab.told > step, 60)
    largest = max(abs(w) for e in said(lab, "applied") for w in e["weights"])
    return verdict(
        largest > 10, f"after the wrong gradient of step {step} the largest weight is {largest:.2f}"
    )


main(case)
