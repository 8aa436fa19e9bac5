"""Promise: D69, D90. A loop that would train differently from DDP raises an error.
Trigger: `clip_grad_norm_` between two backward passes. The control does not clip.
Expected: a refusal, or DDP's weights, for which the average is clipped.
Got: each group clips its own gradient, and other weights commit.
"""

from record_lab import *

BODY = """
run = spareline.Run(model, optimizer, on_step=on_step)
def train_step(inputs):
    (model.weight * inputs).sum().backward()
    if not IS_CONTROL:
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    (loss := (model.weight * inputs).sum()).backward()
    run.step(loss)
run.train(train_step, lambda it: torch.eye(8)[it.group] * (3 - 2 * it.group), steps=5)
"""


def case(folder, is_control):
    lab = small_run(folder, is_control, BODY, min_groups=2)
    assert until(lambda: lab.told or not all(map(lab.alive, lab.machines)), 150)
    if not lab.told:
        assert not is_control
        return verdict(False, "the script is refused")
    got, ddp = (
        -1000 * said(lab, "applied")[0]["weights"][0],
        1.5 + (1.5 if is_control else 1.5 / 2.5**0.5),
    )
    return verdict(
        abs(got - ddp) > 0.001, f"step 1 applied the gradient {got:.3f}; DDP's is {ddp:.3f}"
    )


main(case)
