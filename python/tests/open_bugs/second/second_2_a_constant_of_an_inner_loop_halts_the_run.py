"""A `for` loop halts if an inner loop leaves a float variable with the same object in each pass.

Promise: ERRORS.md: a correct script is not refused. This one ran before.
Trigger: `for weight in WEIGHTS`, and `weight` is read after that loop.
Got: "the loop has changed the variable `weight`", which never changes.
Cause: `left_by_an_empty_loop` takes the same object for a sign that the inner loop had no item.

--off has an inner loop behind an option that is off. --control makes a new float in each pass.
"""

from second_lab import *

SCRIPT = """
    import sys, torch, spareline

    torch.manual_seed(0)
    model, WEIGHTS, weight = torch.nn.Linear(4, 4), [1.0, 0.5], 1.0
    run = spareline.Run(model, torch.optim.SGD(model.parameters(), 0.01))
    for batch in run.batches(lambda _: torch.randn(3, 4), steps=20):
        weights = torch.tensor(WEIGHTS).tolist() if "--control" in sys.argv else WEIGHTS
        if "--off" not in sys.argv:
            for weight in weights:
                (weight * model(batch * weight).square().mean()).backward()
        (loss := weight * model(batch[-1]).abs().mean()).backward()
        run.step(loss)
"""


def case(lab):
    lab.write("train.py", SCRIPT)
    status, text = lab.call(
        "spareline",
        "run",
        "--groups",
        1,
        "--coordinators",
        1,
        "--dir",
        "r",
        "train.py",
        *sys.argv[1:],
    )
    if status and "the variable `weight`" in text:
        return "the run halted for a variable that never changes"
    need(status == 0, text[-1500:])


main(case)
